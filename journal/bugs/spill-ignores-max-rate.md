# Spilled rows bypassed the throttle

Found by an independent tester (a model), before any release.

**How it showed.** With `--max-rate 10MB/s`, rows in the order of the new key, and their destination silent, the source's agent wrote spill files at 70 to 85 MB/s, on the disk of its serving replicas.

**Cause.** A batch was paced only when it was sent.

**Fix.** It is also paced when it is spilled.

**Cost.** Under a binding limit, spilled bytes count twice.

**Not fixed.** The rows of a suspended destination are still read and dropped without pacing, at 94 MB/s in that test.

**Test:** `spill-ignores-max-rate`.
