# A session's state differed from that on one server

Found by an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| `SET DateStyle = ISO` reset the field order, and a wrong date was stored | The router keeps a setting's last value, which can be partial | It keeps the value that a shard reports |
| A role outlasted `SET SESSION AUTHORIZATION DEFAULT` | Settings were treated as independent | That change includes one of `role` |
| `BEGIN READ WRITE` stayed read-only | The flag was never cleared | The last access mode counts |
| Sequelize could not connect | `SET TIME ZONE INTERVAL` was refused | An offset in hours and minutes is passed on |
| Two reads of a reference table at `REPEATABLE READ` differed | They took no lasting snapshot | They pin any shard provisionally. The first statement on a sharded table takes a new snapshot, and fails with `40001` if a reference table was written in between |

Comparing the tables' contents in both snapshots was rejected, because it reads them whole and needs privileges on every column.
Keeping both connections was rejected, because transactions that each wait for a second one exhaust a pool.

**Not fixed:** a statement without tables, or on the catalogs, takes no lasting snapshot. The transaction's shard is unknown then, and PostgreSQL cannot restore a snapshot that no open transaction holds.
So an exact fix holds a connection to every shard from that statement on, and detecting a later commit instead fails every transaction on a busy shard. The first was not built: the usual first statement
is the `set_config` of a hint or a policy, and each of those transactions would need all shards (`repeatable-read-takes-no-snapshot-without-table`).
The second was built and dropped. The statement recorded `pg_current_snapshot()` of every shard, and the first one on a table failed with `40001` if its snapshot differed.
The script passed, but 3% of the read-only transactions on one key failed beside 200 updates/s on 4 shards, and 16% beside 1,000, without any pause in the client.

**Cost:** such a transaction takes three more round trips, and fails after a write to any reference table, not only to one that it has read. Not measured.

**Tests:** `datestyle-order-is-lost-and-wrong-date-stored`, `role-survives-session-authorization-reset`, `begin-read-write-stays-read-only`, `repeatable-read-*-reference-table*` and `router/clientsession_test.go`.

`COMMIT AND CHAIN` lost a `SET TRANSACTION READ ONLY` that followed a write, because only the shards had that mode. The next transaction now starts with it
(`chained-transaction-loses-read-only`).
That fix also kept the mode of an open savepoint after `ROLLBACK AND CHAIN`, as a further tester (a model) found. A rollback now discards the savepoints' commands first
(`rollback-and-chain-keeps-read-only-of-savepoint`, `TestRun_ChainKeepsTheAccessModeOfPostgreSQL`).
