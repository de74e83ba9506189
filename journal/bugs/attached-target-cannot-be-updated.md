# The servers of an attached target could not be changed during its move

Found by an independent tester (a model).

**How it showed.** After a switchover to a standby that was added later, the moved rows were unavailable and `abort` waited.

**Cause.** A repeated `cluster attach` updated only the current layout.

**Fix.** It updates the target if the first DSN has an address of the target's first shard.

**Cost.** Negligible by reasoning; not measured.

**Tests:** `attached-target-cannot-be-updated-during-move`.
