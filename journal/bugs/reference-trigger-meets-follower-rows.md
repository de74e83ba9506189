# Between cuts, a reference table's trigger fails on follower rows

**Found by** the comparison script of an independent tester (a model). Open; 0.3.0 has it too.

**Symptom.** A trigger updates the rows of every tenant. Between cuts the write gets `0A000` or `40001` each time, and has no effect.

**Cause.** Stored code has no range filter, so it also writes follower rows, which the fence refuses. Such a trigger does not satisfy the move's `--assume-colocated`.

**Not tried.** The fence could skip follower rows during a reference write, since their owners run the same trigger.

**Test.** `test/reproductions/reference-triggers/reference-trigger-meets-follower-rows.sh`, an expected failure.
