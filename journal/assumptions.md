# What the code assumes about its dependencies

A reader who wrote none of the code compared it with the sources of PostgreSQL (18.6; the rows marked * also in 15.18), pgx 5.14.1, etcd 3.7.4 and gRPC, as in `go.mod`.
PostgreSQL's paths are below `src/backend`. Versions 16 and 17 were read only in the history of the fixes in row 9.

## Mismatches that are fixed

Each test failed before its fix. Row 11 has none.

| | Assumption | Evidence against it | Effect | Fix and test |
|---|---|---|---|---|
| 1 | `=` finds the rows that a foreign key finds | The key uses `pg_constraint.conpfeqop`; `=` depends on `search_path` | **Lost rows.** A row move missed a referring `citext` row, and `ON DELETE CASCADE` deleted it. | Use that operator. `TestRun_KeyUpdateUsesTheForeignKeyOperator` |
| 2 | Row triggers report an update as an update | Manual, "Overview of Trigger Behavior": across partitions they see a delete and an insert | **Lost rows.** The copies of a partitioned reference table ran `ON DELETE CASCADE`. | Refused. `TestRun_UncopiableReferenceWritesAreRefused` |
| 3 | A reported change of a reference table takes effect | `utils/error/elog.c` sends `INFO` at once, and no rollback recalls it | **Different copies** after an `EXCEPTION` block | The leader counts its changes in a local setting, and refuses another count. Same test. |
| 4 | All of those reports arrive during the statement | Deferred triggers run at the commit | **Different copies** | A later write is refused. Same test. |
| 5 | `SET LOCAL statement_timeout = 0` covers the whole commit | `access/transam/xact.c` *: "PREPARE acts the same as COMMIT as far as GUC is concerned"; `replication/syncrep.c` ends the wait on a cancel | `COMMIT PREPARED` became visible without a standby, so a read could go back after a failover. | A session-level `SET`. `TestRun_StatementTimeoutExposesNoPreparedCommit` |
| 6 | Terminating a migration's sessions affects no outcome | `syncrep.c`: `ProcDiePending` ends the wait, and the commit becomes visible | A client could read a commit that a failover loses. | The resolver obeys `CommitGuard`. `TestTerminateSessions_SparesACommitThatWaitsForStandbys` |
| 7 | Readers of one snapshot cannot deadlock | Manual, `pg_dump --jobs`: the second reader queues behind an exclusive request that waits for the first | `VACUUM FULL` during a copy or a verification could block a table without end. | `lock_timeout` of 10 s. `TestImportSnapshot_ReadersDoNotDeadlockWithExclusiveLock` |
| 8 | `tcp_user_timeout` ends a walsender that nobody reads | `libpq/pqcomm.c`, `pq_settcpusertimeout`: ignored on a Unix socket. `replication/slot.c` makes the checkpoint wait for that walsender. | Checkpoints stopped for 6 minutes behind a paused agent. | The walsender uses TCP again; a timeout in the reader did not cover a paused agent. `TestStream_SlotLimit` |
| 9 | Every minor release replicates correctly | Commits on the branch of 15: `9f21be08e88` (changes skipped after `ALTER PUBLICATION`) and `ec59500a174` (no wait for standbys after a start), both in 15.13, 16.9 and 17.5; `aee8c2b9549` (partial transactions in a new slot, 15.8); `a77fb8c6854` (NULL for an added column's default, 15.6) | **Lost writes.** Not reproduced: no such release is installed. | Earlier releases are refused. `TestOpenInstallation_RefusesReleasesThatLoseData`; the same check of an attached server has no test. |
| 10 | `ADD COLUMN` changes only its own table's rows | `utils/adt/rowtypes.c`, `record_recv`: "wrong number of columns" | After `ADD ATTRIBUTE`, or `ADD COLUMN` on a table whose row type is a column's type, a change in flight would stop its stream. | Refused in a move. `TestMigration_RefusesToExtendTheTypeOfAColumn` |
| 11 | A mounted Btrfs cannot return to a snapshot | btrfs-subvolume(8): a snapshot has the original's content in its own inode namespace, and can be renamed into its position | An old disk could have the recorded disk ID. | No disk ID on Btrfs. **No test**, since it needs a mount. |
| 12 | Verification can delay row moves until it has its snapshots | `replication/logical/snapbuild.c` *: a new slot waits for every open writing transaction | A deadlock until the row move failed with `40001` after 10 s, in 2 of 9 repetitions of the differential test | After 3 s the row move continues, and the verification is repeated. `TestRun_KeyUpdateOverridesAStalledVerification` |

Rows 2 to 4 are refused instead of copied. Copying them needs the reports to be rows of a table, which every reference write would pay for.
For row 8, the walsender could return to TCP, which adds TLS to every message.

## Mismatches that remain

| Assumption | Evidence against it | Effect |
|---|---|---|
| The owners of tables trust each other | `replication/logical/worker.c` switches to each table's owner (`SwitchToUntrustedUser`); the applier uses one role for all | That role is no superuser, but one owner's code can use another's tables. See `owner-privileges.md`. |
| A standby can replay every origin | `replication/logical/origin.c` * fails without a free slot, and `access/transam/xlog.c` does not require the primary's limit | An attached standby with fewer than 10 free origins can stop. `docs/attach.md` says so; `attach` does not check it. |
| Verification can delay reference writes likewise | As in row 12 | A transaction that has written elsewhere can get `40001`, as `docs/transactions.md` says. Not reproduced. |
| In `refresh_follower_rows`, an `xmax` on `shard_state` means a cut | A row lock or an aborted update sets it too, and no agent confirms tickets before `streaming` | Probable cause of a `SERIALIZABLE` `INSERT ... ON CONFLICT` that got `40001` after 10 s early in a move, in 3 of 3 differential tests that ran together on an overloaded machine. Not proven. |
| `value::text` is exact in a row move | It drops the trailing spaces of a `bpchar` without a length, and a user's cast can do anything | Such a value changes. Not tested. |

## Assumptions that hold

| Assumption | Evidence |
|---|---|
| A commit is invisible, and keeps its locks, until the standbys have it | `xact.c`: `SyncRepWaitForLSN` precedes `ProcArrayEndTransaction`, which precedes the release of locks |
| Only a cancel, a termination or the postmaster's death ends that wait early | `syncrep.c`, `SyncRepWaitForLSN` |
| A transactional logical message makes its commit wait | `replication/logical/message.c` * assigns a transaction ID; `xact.c` waits if `wrote_xlog && markXidCommitted` |
| `PREPARE` and `COMMIT PREPARED` wait too, the latter before it is visible | `access/transam/twophase.c`: `EndPrepare`, `RecordTransactionCommitPrepared`, `ProcArrayRemove` |
| A transaction that another session is finishing gives "is busy", not 42704. Only its owner or a superuser may finish it. | `twophase.c`, `LockGXact` |
| A prepared transaction keeps its advisory locks, delays a new slot, and is decoded at its commit | `storage/lmgr/lock.c` *, `AtPrepare_Locks`; `logical/snapbuild.c` *, `XactLockTableWait`; `logical/decode.c` * |
| `read_decision` and `lock_range` read with a snapshot from after their lock | `executor/spi.c` * takes one for each statement of a volatile function |
| No statement timer runs during a commit at Sync, or at the end of a simple query | `tcop/postgres.c`, the calls of `disable_statement_timeout` |
| `client_min_messages` cannot hide `INFO` | `elog.c`: `elevel >= client_min_messages \|\| elevel == INFO` |
| `ENABLE ALWAYS` reaches present and later partitions | `commands/trigger.c` * recurses; `commands/tablecmds.c` * clones `tgenabled` |
| `attmissingval` has one element, also for an array column | `catalog/heap.c` *, `construct_array(&missingval, ...)` |
| Binary arrays of a user's type load despite other OIDs | `utils/adt/arrayfuncs.c` * compares only built-in OIDs |
| Decoding sees commits that no standby has | `replication/walsender.c` * reads up to `GetFlushRecPtr` |
| A keepalive's position follows every change that was sent | `walsender.c` sets `sentPtr` after it has processed the record |
| Version 15 names a transaction's origin even without an origin LSN | `replication/pgoutput/pgoutput.c` *, `send_replication_origin` |
| A TID range may end beyond the table | `access/heap/heapam.c` *, `heap_set_tidrange` |
| `pg_stat_file(path, true)` hides only `ENOENT`, so the postmaster check never passes by an error | `utils/adt/genfile.c` |
| pgx sends a cancel request when a context ends | `pgconn.asyncClose`. The resolver avoids it, and a repeated step of the fence commits a new message. |
| The etcd client does not repeat a `Txn` that it may have sent | `client/v3/retry.go`: no `withRepeatable`; `isSafeRetryMutableRPC` |
| A comparison of a prefix covers every key, and uses zero for none | `etcdserver/txn/txn.go`, `applyCompare` |
| A watch resumes at its next revision, and reports a compaction | `client/v3/watch.go`: `nextRev`, `CompactRevision` |
| A request is encoded before its call returns, so its buffer can be reused | gRPC `stream.go`: `SendMsg` calls `prepareMsg` first |
| The coalescing connection hides no socket option from gRPC. 10 s is its shortest ping interval. | `http2_client.go` sets `TCP_USER_TIMEOUT` before the handshake; `dialoptions.go` |

## Not compared with a source

Read without a finding, but only against the code's own reasoning: the repeatability of parallel apply, the repair of a copy from several snapshots, `internal/wal` (statistics only),
the end of replay in an election, and the order in which Linux releases a process's memory and descriptors.

Not read: etcd's membership changes, `pg_rewind`, base backups and slot synchronization, sequences across a failover, the key hashes, `schemacopy`, the SQL planner, and the planned switchover.
