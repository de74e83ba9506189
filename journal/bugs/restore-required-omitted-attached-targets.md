# A restore required the attached targets that its point omits

Found by an independent tester (a model).

**How it showed.** A restore point from the copy to an attached target could not be restored after the target was lost.

**Cause.** A point omits the new shards until they stream. The restore of the map aborted such a move only for managed ones, because an operator can merely have forgotten a DSN.

**Fix.** It also aborts the move if every old shard is a recovered backup, the move was not streaming, and no range is closed. After a loss of the map alone, it still asks for the DSNs.

**Cost.** None.

**Test:** `restore-point-during-copy-to-attached-target-is-unrecoverable`.
