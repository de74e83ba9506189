# An absent new shard hid the rate of the copy

Found by an independent tester (a model).

**How it showed.** After a reader's restart beside an absent new shard, `copied_bytes` grew, but the status had a rate of 0 and no estimate.

**Cause.** A source is `starting` until every destination has answered, and only those in `copying` were summed.

**Fix.** A starting source also counts while its scan runs.

**Cost.** None.

**Test:** `absent-destination-hides-backfill-rate`.
