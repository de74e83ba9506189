# A trigger hid the warning of a cancelled commit

Found by an independent tester (a model).

**How it showed.** A trigger ran `SET LOCAL client_min_messages = error`. An operator cancelled a write that waited for the standbys, the router acknowledged it, and a failover lost it.

**Cause.** Only a warning tells the router of a cancelled wait. A client's `SET` was refused, but the guard before each commit restored only `synchronous_commit`.

**Fix.** The guard and the prologue of a commit on several shards also restore `client_min_messages`. Deferred triggers that can change it run before the guard, as for `synchronous_commit`.
Reading the quorum's position after each commit would need no warning, but it costs every write a further transaction, and under writes the position has already moved on.

**Cost.** One `current_setting` in a statement that each commit already runs. A write that can queue such a deferred trigger commits in a second round trip.

**Tests:** `trigger-hides-warning-of-cancelled-commit`, `TestRun_TriggerHidesNoCanceledCommit`.
