# A gathered write combined two snapshots

**Found by** an independent tester (a model), before the release.

**How it showed.** `DELETE FROM tokens WHERE id IN (SELECT id FROM expiries)` deleted a token that another transaction had just inserted in place of an expired one.
Such an `UPDATE` skipped a row whose primary key changed meanwhile, and `UPDATE ... FROM` joined a transaction's new row with the old row of the other table.

**Cause.** The read returned the primary keys of the matching rows, and the final statement applied them in a later snapshot. A primary key does not identify a row over time.

**Fix.** The read also returns each row's `xmin` and `ctid`. A statement between the two locks the rows and returns their versions. If one differs or is missing,
the read is repeated under the locks, at most 64 times before `40001`. The write so has the effect that it has in the snapshot of its last read.
A version that the lock statement omits and the next read returns again is hidden by a policy for `UPDATE`. An `UPDATE` skips that row, and a `DELETE` is refused.

Rejected by reasoning: a hash of the row misses a row that is inserted again with equal values. A check of the version in the final statement must undo that statement,
which releases its locks, so a write to a busy row would starve.

**Cost** (not measured). One more round trip and a row lock before each write. The statement always runs in a transaction. It needs `SELECT` on the whole target, and a `DELETE` also `UPDATE`.

**Tests.** `TestRun_GatherCursorsAndDump` ("concurrent writes"), and in `test/reproductions/clients`, `gathered-delete-removes-reinserted-row` and `gathered-write-skips-row-with-updated-key`.

**Starvation.** Beside clients that insert a row and soon update it, each repetition found a new row that changed before its lock, and the write ended with `40001` (`gathered-write-starves-beside-new-rows`).
Commit 8bef41f omitted the new rows if every earlier primary key was locked. It was undone: a transaction that renumbers a row and inserts another under its former key
then made the write miss the renumbered one (`gathered-write-omits-renumbered-row`), as a further tester (a model) showed.
Three further fixes were rejected by reasoning, and not built. `currtid2` cannot prove that a locked row descends from the version of the read, because pruning removes the link.
A table lock deadlocks with the writers that already wait for the row locks. Locking before the read and omitting later rows would join the earlier rows with a later snapshot of the other tables.

From the fifth read on, a statement before the read now locks the target's rows that were written since the transaction's first lock, with `SKIP LOCKED`.
That shortens the time in which a new row can change from a whole read to a round trip. It only adds locks, so the check of the versions still decides.
The script, which timed out after 30 s, now takes 9 s with the start of its cluster. Such a write scans its target once more for each read, and can lock recent rows that its join then rejects.
