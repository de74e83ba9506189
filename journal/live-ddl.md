# DDL behind vacuums and long transactions

**Problem.** An autovacuum that prevents wraparound yields to no lock request. With one running, `start` and `abort` waited until it ended.
Six callers each prepended a lock that only outwaited an ordinary autovacuum, on the tables that they happened to name.

| Option | Result |
|---|---|
| Raise `autovacuum_freeze_max_age` during a move | Needs a restart, and only postpones the vacuum |
| Speed the vacuum up through the table's options | `ALTER TABLE ... SET` needs the vacuum's own lock |
| Cancel every autovacuum before the DDL | It can restart before the DDL queues, and unrelated tables lose their progress |
| **A second connection reads who holds the awaited lock** | Needs no table names, so it also covers TOAST tables, partitions and a migration's referenced tables. The DDL is already queued when the vacuum ends |

The second connection opens only after a first timeout of 100 ms. It cancels a vacuum only if nothing else blocks the statement, or a long
transaction would restart that vacuum every few seconds, and never once the table has a failsafe age.

The same query names a blocking transaction, and tells when it has released its lock. The seven attempts used to hold the table's writes for 2.8 s
of every 8.4 s by their schedule. Now they held them for 0.26 s in all (one run of `TestRunLiveDDL_NamesALongTransactionWithoutQueueingBehindIt`).

`pg_signal_backend` does not cover autovacuum workers. Version 18 has `pg_signal_autovacuum_worker`; before it, only a superuser's function helps.
Without either, the wait for `deadlock_timeout` still ends an ordinary autovacuum, and the status names any other.
