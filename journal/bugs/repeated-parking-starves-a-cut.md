# Repeated parking keeps a cut from finishing

**Found by** an independent tester (a model). 0.3.0 lost the rows instead.

**Symptom.** A writer parked 5,000 rows once a second. The cutover was blocked after 25 s, and finished 4 s after the writer stopped, with all rows. It finishes with 5,000 rows every 5 s, and with 5 rows every 0.1 s.

**Causes.** A sweep that had moved back all 1,024 rows of a step knew of no parked range, so its next step waited a second. And a cut that found parked rows released the writers at once.

**Fix.** The sweep continues while it has a backlog, and the cut waits for it until the cut's deadline.

**Test.** `repeated-parking-starves-cut`.
