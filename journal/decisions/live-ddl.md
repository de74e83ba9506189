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

## The latency of the phases with DDL

**Problem.** `preparing` and `retiring` raised the read p99 from 2 ms to between 130 and 300 ms. The servers' logs of slow statements, on a busy machine, showed two causes.

- Each table's lock request waited for up to 100 ms, and every writer of the table queued behind it. The writers then held the routers' connections, so reads waited too.
  The open transactions were slow because the previous DDL had made their backends plan again.
- The DDL that runs as a table's owner created and dropped a schema, which discards every plan of every backend, including those of the fence.

| Change | Result |
|---|---|
| A table's DDL puts its temporary objects in schema `pgrekey` | In one `start` with three tables, a session that polled a prepared statement without tables planned it again 0 times instead of 2. One that uses a table: 2 instead of 3 |
| Seven attempts with lock timeouts of 4 to 32 ms precede those of 100 ms | An attempt that meets a slow transaction holds the writers for 4 ms instead of up to 100. A blocked statement takes 0.46 s longer |

Both changes together, on a 32-core virtual machine of its own: `bench unchanged --gigabytes 0.1 --old-key-only=false --baseline 2s`, with `log_min_duration_statement = 1`.
Two alternating runs of each binary; a first pair exceeded its 62 s and has no figures. Read / write p99 in ms:

| | Without | With |
|---|---|---|
| Before the move | 3.5 / 7.4, 3.9 / 9.8 | 2.8 / 7.8, 2.7 / 7.4 |
| `preparing` | 367 / 202, 580 / 230 | 265 / 111, 202 / 80 |
| `copying` | 406 / 208, 654 / 310 | 410 / 111, 304 / 99 |
| `reversing` | 204 / 83, 390 / 86 | 547 / 61, 723 / 66 |
| The next 0.8 s | 83 / 95, 46 / 81 | 235 / 111, 210 / 92 |
| `retiring` | 223 / 295, 398 / 343 | 63 / 149, 55 / 133 |

The target of 10 ms is missed in every phase, and the reads of `reversing` and just after it were slower, for an unknown reason.
In the one run whose log of `preparing` was read, no read took an old primary over 8 ms, so the reads wait before they reach it. The routers' burst limit is a suspect that was not tested.

Not built: creating the fence's functions before the table's lock, and one transaction for a table's triggers and its replica identity.
