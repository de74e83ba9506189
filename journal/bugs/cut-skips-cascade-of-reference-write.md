# A cut between the steps of a reference write skipped its cascade

Found by an independent tester (a model).

**How it showed.** A `DELETE` of a reference row succeeded during a rollback, and a row that had committed just before the cut still referred to it.

**Cause.** The leader was the row's follower, and ran the statement before the stream had delivered the row. The owner's step waited for the cut, and then ran as a follower.
The router compared the owners of the two steps only if the leader had parked a row.

**Fix.** It also compares them if a copy has parked a row, or if the table's triggers use a sharded table. The write then fails with `40001`.
Comparing them always would fail every reference write that a cut holds.

**Cost.** That error, for such a write that overlaps a cut.

**Tests:** `rollback-skips-cascade-of-reference-write` and `cutover-skips-cascade-of-reference-write`.
