# `COMMIT` stored half of a transfer after a failed `SAVEPOINT`

Found by an independent tester (a model).

**How it showed.** A client set a savepoint of one name before each statement, as JDBC's `autosave` does. A cut, a failover or a terminated backend ended the transaction on a shard that had joined after the first savepoint.
The next `SAVEPOINT` failed, `ROLLBACK TO` and `COMMIT` succeeded, and the balances were -100 and 0.

**Cause.** The other shards had created the savepoint, and the router had not recorded it. So the name meant the older savepoint to the router, which dropped the lost shard, and the newer one to the others. A `RELEASE` that failed on one shard had the converse effect.

**Fix.** Each `SAVEPOINT` of a transaction gets its own name on the shards, so a `ROLLBACK TO` that succeeds on all remaining shards has restored one instant. A failed `SAVEPOINT` still hides the earlier ones with its name.

| Option | Verdict |
|---|---|
| Allow only `ROLLBACK` after any failed savepoint command | Safe, but it also loses the transactions that an outer savepoint can recover |
| Unique names, and forget a failed `SAVEPOINT` | Atomic. But `autosave` would silently roll back to the savepoint before the last acknowledged statement, and commit without it |
| **Unique names, and record a failed `SAVEPOINT`** | Chosen. `ROLLBACK TO` that name gets `40001`, and an outer savepoint of another name still works |

**Cost.** None: these commands were never cached.

**Tests:** `failed-savepoint-commits-half-of-transfer`, `cut-makes-savepoint-commit-half-of-transfer`, `jdbc-autosave-commits-half-of-transfer`, and `TestRun_TransactionEqualsOneServerAfterEachFailedStep`.
That test fails each step that a shard receives in turn, by a cancellation, a refusal or a lost connection, and compares the rows with those of one server that has run the acknowledged statements.
