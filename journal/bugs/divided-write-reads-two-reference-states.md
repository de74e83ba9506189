# A divided write read two states of a reference table

Found by an independent tester (a model).

**How it showed.** Beside a client that updated an exchange rate, an `INSERT` with rows for two shards stored the old rate on one and the new rate on the other.
An `INSERT` whose subquery the router evaluates first stored the old total with the new rate. A locking read with `LIMIT` returned jobs and a function's count of them from different states.

**Cause.** Each part of a split `INSERT`, and each step of an evaluated one, has its own snapshot, and nothing compared them. The digest that compares the steps of a read with `LIMIT` covered subqueries, but not functions.

**Fix.** If such a write reads a reference table by a subquery, a function, an operator, a policy or a default, the router reads the ID of the last write to a reference table on one shard before the first snapshot, and again before the statement may stand.
If it has changed, the router undoes the statement and repeats it from its first step. The digest now has every expression that can read a table.

| Option | Outcome |
|---|---|
| The commit report of a fan-out | `VALUES` has no clause for it. With `OFFSET`, it loses `DEFAULT` and the columns' types. A data-modifying `WITH` query would report only after the row locks |
| Evaluating every such expression once | Misses `RETURNING`, `ON CONFLICT` and policies, and a default would be a second evaluation |
| Reading the first ID without waiting for that write | Built. 18 of 284 statements still stored two rates: one shard waited for a write whose ID had not reached the other |
| A shared lock against writers of reference tables | The statement would wait for open transactions, and could deadlock with them |

**Cost.** Such a statement has two more round trips to one shard, and an evaluated one also a separate commit. Foreign keys and volatile triggers do not count, so other writes and all point reads are unchanged.
A statement that overlaps a write to any reference table in every attempt fails with `40001` after 10 s.

**Not fixed.** Each [batch of a `COPY`](copy-batches-read-two-reference-states.md) is checked by itself. An evaluated write that reads sharded tables in its last step has a later snapshot of them.

**Tests:** `TestRun_DividedWriteSeesOneStateOfReferenceTables`, `split-insert-reads-two-states-of-reference-table`, `evaluated-insert-stores-half-of-transaction`, `limited-read-with-function-sees-half-of-transaction`.
