# A batch insert generated its keys out of order

Found by an independent tester (a model).

**How it showed.** SQLAlchemy 2 sorts the keys that `INSERT ... SELECT ... ORDER BY ... RETURNING id` returns, and gives the n-th to its n-th object. With rows on two shards, 4 of 6 objects got another row's key.

**Cause.** The router split the rows, and each shard drew the defaults of its own.

**Fix and cost.** The router draws the values first, and the `INSERT` supplies them. See [value-order.md](../decisions/value-order.md), also for the statements that this omits.

**Tests:** `batch-insert-generates-keys-out-of-order`, `TestRun_SequenceValuesAscendInRowOrder`, `TestRun_ConcurrentSortedInsertsGetDistinctAscendingValues`.
