# Stored code has each shard's transaction ID, and computed text each shard's time

Found by an independent tester (a model). Both are open. Only the first option below was built; the others were judged from the code.

**How it shows.** A default of `txid_current()` stores two values in a transaction on two shards. So does a cast to `timestamptz` of a column whose text is `now`.

**Cause.** Each shard has its own transaction, with its own ID and start time.

| Option | Why not |
|---|---|
| Refuse a second shard after stored code has read the ID | Built by counting `txid_current()` as a read of the shard's time. It refused a plain `INSERT` of two rows beside an audit trigger, and missed the default, because routers do not get expressions of built-in functions. |
| Wrappers that return the first shard's ID | That number belongs to another transaction on the other shards, so rows of both would form one group, and a comparison with `xmin` or a snapshot would be wrong. |
| A cluster-wide ID from the router | It is no `xid8` of any server, so `pg_visible_in_snapshot` and outbox queries would be wrong even on one shard. |
| Refuse or rewrite each cast of an expression to a time | The router does not know the operand's type. Every `created_at::timestamp` would count as a read of the time, and a rewritten one no longer matches its index or its `GROUP BY`. |

**Tests:** `shards-store-different-transaction-ids` and `computed-now-is-time-of-each-shard`, which are expected to fail.
