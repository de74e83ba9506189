# Stored code has each shard's transaction ID, and computed text each shard's time

Found by an independent tester (a model). Both are open. The options below were judged from the code; none was built.

**How it shows.** A default of `txid_current()` stores two values in a transaction on two shards. So does a cast to `timestamptz` of a column whose text is `now`.

**Cause.** Each shard has its own transaction, with its own ID and start time.

| Option | Why not |
|---|---|
| Refuse a second shard after stored code has read the ID | The usual audit trigger stores it, so every such schema would lose its transactions on several shards. |
| Wrappers that return the first shard's ID | That number belongs to another transaction on the other shards, so rows of both would form one group, and a comparison with `xmin` or a snapshot would be wrong. |
| A cluster-wide ID from the router | It is no `xid8` of any server, so `pg_visible_in_snapshot` and outbox queries would be wrong even on one shard. |
| Refuse or rewrite each cast of an expression to a time | The router does not know the operand's type. Every `created_at::timestamp` would count as a read of the time, and a rewritten one no longer matches its index or its `GROUP BY`. |

**Tests:** `shards-store-different-transaction-ids` and `computed-now-is-time-of-each-shard`, which are expected to fail.
