# A gathered write combined two snapshots

**Found by** an independent tester (a model), before the release.

**How it showed.** `DELETE FROM tokens WHERE id IN (SELECT id FROM expiries)` deleted a token that another transaction had just inserted in place of an expired one.
Such an `UPDATE` skipped a row whose primary key changed meanwhile, and `UPDATE ... FROM` joined a transaction's new row with the old row of the other table.

**Cause.** The read returned the primary keys of the matching rows, and the final statement applied them in a later snapshot. A primary key does not identify a row over time.

**Fix.** The read also returns each row's `xmin` and `ctid`. A statement between the two locks the rows and returns their versions. If one differs or is missing,
the read is repeated under the locks, at most 64 times before `40001`. The write so has the effect that it has in the snapshot of its last read.
A version that the lock statement omits and the next read returns again is hidden by a policy for `UPDATE`. An `UPDATE` skips that row, and a `DELETE` is refused.

The first version starved: beside clients that insert a row and soon update it, each repetition found a new row that changed before its lock (`gathered-write-starves-beside-new-rows`).
A repeated read now omits the new rows, as PostgreSQL does, if every earlier primary key is locked and the rows of the other tables are unchanged.
`40001` remains possible if each attempt loses a matching row, or if the other tables change as fast.

Rejected by reasoning: a hash of the row misses a row that is inserted again with equal values. A check of the version in the final statement must undo that statement,
which releases its locks, so a write to a busy row would starve.

**Cost** (not measured). One more round trip and a row lock before each write. The statement always runs in a transaction. It needs `SELECT` on the whole target, and a `DELETE` also `UPDATE`.

**Tests.** `TestRun_GatherCursorsAndDump` ("concurrent writes"), and in `test/reproductions/clients`, `gathered-delete-removes-reinserted-row` and `gathered-write-skips-row-with-updated-key`.
