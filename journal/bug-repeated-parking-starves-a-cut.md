# Repeated parking keeps a cut from finishing

**Found by** an independent tester (a model). Open; 0.3.0 lost the rows instead.

**Symptom.** A writer parked 5,000 rows once a second. The cutover was blocked after 25 s, and finished 4 s after the writer stopped, with all rows. It finishes with 5,000 rows every 5 s, and with 5 rows every 0.1 s.

**Probable cause.** A cut that finds parked rows releases the writers at once, before the sweep has ended.

**Not tried.** The cut could unpark its ranges while it holds the writes.

**Test.** `test/reproductions/follower-rows/repeated-parking-starves-cut.sh`, an expected failure.
