# What the code assumes about its dependencies

A reader who wrote none of the code compared it with the sources of PostgreSQL (18.6; the rows marked * also in 15.18), pgx 5.14.1, etcd 3.7.4 and gRPC, as in `go.mod`.
PostgreSQL's paths are below `src/backend`. Versions 16 and 17 were read only in the history of the fixes in row 9.
On 16.14 and 17.10 from conda-forge, the tests of `internal/workflow`, nine failover and switchover tests of `internal/localcluster`, and `TestFailover_OfASourceDuringTheMove/while_streaming` passed once each, or skipped a newer feature. CI does not run them there.

## Mismatches that are fixed

Each test failed before its fix, unless its row says otherwise. Rows 41 to 43 are from the code's author, and rest on their tests.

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
| 13 | An idle standby that makes no progress for 250 ms has replayed all its WAL | `access/transam/xlogrecovery.c`, `WaitForWALToBecomeAvailable`: when the receiver is gone, it can sleep before it reads the rest | **Lost writes.** A vote lacked an acknowledged commit if the startup process was delayed, so a standby with less WAL could win. | A confirmed pause replaces the timeout ([failover.md](failover.md)). `TestFailover_VoteIncludesWALThatASleepingStandbyHasNotReplayed` checks the vote, with a lengthened sleep. |
| 14 | A committed `nextval` is durable | `commands/sequence.c`: only the call that logs 32 values ahead gets a transaction ID | **Duplicate ids** after a failover, for an application that reads an id before its insert | The router waits for a heartbeat ([sequence-intervals.md](sequence-intervals.md)). `TestRun_SequenceValueWaitsForTheStandbys` |
| 15 | The result of a successful `pg_rewind` can start | `src/bin/pg_rewind`: `findLastCheckpoint` keeps the segments from the checkpoint's record, not from its redo position, and nothing checks the source's WAL | A former primary waited 10 minutes for removed WAL, and then took a base backup. | Hard links, and a check before the rewind. `TestFailover_RewindKeepsTheWALOfALongCheckpoint`, `TestFailover_FormerPrimaryMissesRemovedWAL` |
| 16 | An etcd log that cannot be read is as good as none | etcd's `storage/wal` fails on one damaged record | **Lost map.** If no controller could read its log, a new cluster deleted them all. | Such a member waits. `TestMember_Start_KeepsAnUnreadableLog` |
| 17 | A controller's backup can restore a quorum | `etcdserver/server.go`, `Process`, refuses a removed ID, and a restart beside a majority removes one | The documented recovery from two lost disks did not work, as a manual run showed. | `--force-new-cluster` ([etcd-membership.md](etcd-membership.md)). `TestController_ForcesANewClusterAfterTwoLostDisks` |
| 18 | `value::text` is exact in a row move | `pg_cast.dat`: the cast of `bpchar` is a function that trims, and a user's cast replaces the output function | **Changed values** in a moved row | The output function and assignment casts ([row-moves.md](row-moves.md)). `TestRun_KeyUpdatePreservesValues` |
| 19 | A standby can replay every origin | `replication/logical/origin.c` * fails without a free slot, and `access/transam/xlog.c` does not require the primary's limit | An attached standby could stop. | Refused when attaching and planning, for each server that answers. `TestInspector_CreateGroups_ChecksOriginsAndFileAccess`, which was written with the fix and covers attaching. |
| 20 | Verification can delay reference writes while it takes its snapshots | As in row 12 | A transaction that had written on another shard waited for the leader until `40001`. | The delay begins after every slot exists. `TestWorkflow_VerificationHoldsNoReferenceWriteWhileItWaitsForWriters` |
| 21 | In `refresh_follower_rows`, an `xmax` on `shard_state` means a cut | A row lock or an aborted update sets it too | A needless `40001` | It tries to lock the row (2ae4115). `TestWorkflow_LockedStateRowIsNoReasonToWaitForTheStreams` |
| 22 | `=` on a key means equal hashes | `parser/parse_oper.c`, `binary_oper_exact`: a user's operator on a domain, or between text and an integer, is chosen first | **Missing rows** | Such a domain is no key type, and such a comparison gives no value. `TestReadTables_DomainWithItsOwnEqualityIsNoKey`, `TestPlan_Route_FollowsNameAndTypeResolution` |
| 23 | NULL in an `IN` list matches nothing, so its type does not matter | `parser/parse_expr.c`, `transformAExprIn`, converts all items to one type | **Missing rows:** a `real` NULL rounds the other keys. | A NULL of another type gives no value. `TestPlan_Route_FollowsNameAndTypeResolution` |
| 24 | A subquery's copy of a column is NULL only if the column is | An outer join adds NULL for a `LATERAL` subquery | **Missing rows** for `IS NULL` | The copy is no key. Same test. |
| 25 | An aggregate belongs to its subquery unless the router resolves its columns outside | `parser/parse_agg.c`, `check_agg_arguments_walker`, uses the real columns, also in nested queries | **One row for each shard** | Refused on several shards. Same test. |
| 26 | `max` and the like are the built-in aggregates | They can be overloaded by a function, or by an aggregate of two arguments | **Rows merged wrongly** | Refused on several shards. Same test. |
| 27 | A name in `ORDER BY` that the router finds in no output column is an input column | `parser/parse_clause.c`, `findTargetlistEntrySQL92`, also sees the fields of `(value).*` | **Wrong order** | Refused on several shards. Same test. |
| 28 | An enum's text is its label; an `oid` compares across shards; a sum starts at 0 | A user's cast; `tableoid`; -0 + 0 is 0 | **Wrong order, split groups,** a lost sign | The output function; only a table's column; the first addend. Same test. |
| 29 | Only `SET` changes `array_nulls`, `transform_null_equals` and `session_replication_role` | Roles, databases and servers have defaults | Wrong routes, or no fence triggers | The login is refused. `TestRun_RefusesUnsupportedDefaults`, written with the fix. |
| 30 | Every server hashes like the router | `src/common/hashfn.c` reads words in the CPU's byte order | Wrong shards for text on a big-endian server | Refused. **No test** of the refusal, since it needs such a CPU. |
| 31 | `pg_dump` has everything that affects an answer | It has no setting of `postgresql.conf`, and its `CREATE DATABASE` with the locale is not used | **Other answers and stored values** after a cut: `TimeZone`, `DateStyle`, `search_path`, text search, `upper` and `lower` | The defaults are copied, and another case mapping is refused. `TestCreateTables_CopiesServerDefaults`; `TestAttach_RefusesWithTheRemedy`, extended with the fix. |
| 32 | Every index can precede the rest of the post-data section | `src/bin/pg_dump/pg_dump_sort.c` postpones a materialized view that depends on a primary key | The move could not finish its copy. | Its indexes keep their position. `TestDump_OrdersAnIndexAfterItsMaterializedView` |
| 33 | The administrator's sessions have `pg_dump`'s settings, and its output depends on no other | `pg_dump.c` also disables `transaction_timeout`, and does not set `lc_monetary` | A default timeout would end every snapshot; a `money` constant would be misread. | Both are set. `TestConnector_Connect_DisablesTransactionTimeout`; **no test** of `lc_monetary`, since it needs another locale. |
| 34 | A snapshot sees the rows of a table that is locked after it | Manual, "Caveats" of MVCC: a rewriting `ALTER TABLE` empties the table for older snapshots | **Missing rows**, which verification found, if such a statement bypassed the routers before the copy's lock | The copy starts again if the snapshot has another file node. `TestWorkflow_CopiesATableThatIsRewrittenAfterTheSnapshot` |
| 35 | A shutdown exposes no unreplicated commit | `syncrep.c`: `ProcDiePending` ends the wait, and `postmaster/postmaster.c` * signals the backends one at a time | A session without its own `SIGTERM` read a commit that a failover can lose. | Statements fail once the postmaster is stopping ([postmaster-death.md](postmaster-death.md)). `TestRun_ShutdownExposesNoCommit` |
| 36 | Only a complete copy acknowledges commits | `syncrep.c` counts any streaming walsender, also while its standby replays a base backup or a rewind | That replica votes as empty, so one old disk could lose a commit. | Another name until it is consistent ([failover.md](failover.md)). `TestFailover_IncompleteCopyAcknowledgesNoCommit` |
| 37 | A controller with an old disk never votes | It used its disk after 5 s if a member was absent | **The map went back.** | It waits, unless its disk is proven ([etcd-membership.md](etcd-membership.md)). `TestController_OldDiskAndLaggingMemberAreNoQuorum` |
| 38 | A restart of a controller costs no quorum | Between `MemberRemove` and `MemberPromote` there are two voters | If one of them failed in that second, etcd stopped until it returned. | A proven disk keeps its vote; after a reboot the gap is unavoidable. `TestController_RestartKeepsItsVote` |
| 39 | `=`, a key type's name and a one-argument aggregate with a built-in's name have the built-in meaning | `catalog/namespace.c` searches `pg_catalog` first only if `search_path` omits it. A user's `max(uuid)` or `=` on `varchar` is an overload on any path. | **Wrong routes or merges** | Refused where such a definition exists; the aggregates of known extensions such as `citext` are exempt. `TestPlan_Route_FollowsNameAndTypeResolution`, extended with the fix. |
| 40 | A merged `double precision` sum is printed in its shortest exact form | `utils/adt/float.c`, `float8out`: an `extra_float_digits` of 0 or less rounds | More digits than one database prints | The router rounds too, which is no more code than a refusal. `TestRun_MergedSumFollowsExtraFloatDigits`, written with the fix. |
| 41 | `DROP PUBLICATION` waits for the statements that use it | `utils/cache/relcache.c`, `RelationBuildPublicationDesc`, reads the IDs and then the rows without a lock. Found by a client of an end-to-end test, and reproduced on 15 and 18 | `XX000` for an update during `abort` or `retire` | The tables leave the publication, the current writers end, and then it is dropped. Locking the tables instead would block writes. `TestDropPublication_DoesNotFailAConcurrentUpdate` |
| 42 | An autovacuum yields to DDL | `storage/lmgr/proc.c`, `ProcSleep`: only after `deadlock_timeout`, which is 1 s, and live DDL gives up after 0.7 s | The beginning and the end of a move waited for the whole vacuum, and blocked the table for a third of that time. A migration failed. | The DDL first takes the vacuum's own lock with a longer timeout. A lower `deadlock_timeout` would need a privilege, and still block traffic behind a vacuum that does not yield. `TestWorkflow_DoesNotWaitForAnAutovacuum` |
| 43 | A pid from a scan of `/proc` still names that process | Linux reuses a pid at once if its cursor is there, which is frequent with 32,768 pids | **`SIGKILL` to an unrelated process** when an instance is killed. That probably explains a test's server that vanished after it was ready. | The command line is read again under a pidfd. `TestSignalAll_SkipsAProcessThatNoLongerMatches`, written with the fix. |

Rows 2 to 4 are refused instead of copied. Copying them needs the reports to be rows of a table, which every reference write would pay for.
For row 8, the walsender could return to TCP, which adds TLS to every message.

## Mismatches that remain

| Assumption | Evidence against it | Effect |
|---|---|---|
| The owners of tables trust each other | `replication/logical/worker.c` switches to each table's owner (`SwitchToUntrustedUser`); the applier uses one role for all | That role is no superuser, but one owner's code can use another's tables. See `owner-privileges.md`. |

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
| A learner is safe to promote, although it needs only 90% of the log | `etcdserver/server.go`, `readyPercentThreshold`. It has a new ID, so Raft's rule for one change at a time applies. |
| `pg_rewind` accepts a cleanly stopped standby, empties `pg_replslot`, and syncs its result. It skips `PG_VERSION`, so the disk ID stays, which is right. | `pg_rewind.c`, `filemap.c` |
| The first start of a base backup syncs it; it has no slots; its WAL stream is no synchronous standby | `xlog.c`, `SyncDataDirectory`; `backup/basebackup.c`; `streamutil.c` names the stream after the program |
| A synchronized slot is never ahead of its standby's WAL, is temporary until it can decode, and is blocked by a local slot of its name. Promotion waits for the worker. | `replication/logical/slotsync.c`: `synchronize_one_slot`, `update_and_persist_local_synced_slot`, `ShutDownSlotSync` |
| A clean shutdown waits until each connected standby has flushed all WAL. A switchover's safety rests on the election, not on that. | `walsender.c`, `WalSndDone` |
| A standby follows a new timeline only if it has not passed the fork | `xlogrecovery.c`, `rescanLatestTimeLine` |
| The watermark's commit covers the workers' earlier asynchronous commits | `xact.c` flushes, and waits for the standbys, up to `XactLastRecEnd`. The repetition after a crash was traced through `Coalescer` and `rowWriter`, also for other batch boundaries. |
| A row that is in no logged change keeps its block in every snapshot, unless the file node changes | Manual, "System Columns": only an update or `VACUUM FULL` changes `ctid`; `commands/cluster.c` swaps the file node |
| The offsets and flags in `internal/wal` | `heapam_xlog.h` *, `xlogrecord.h` *, `xact.h`. A subtransaction counts as a transaction, which affects statistics only. |
| The hashes of integers, text, `char(n)`, `bytea` and `uuid`, with and without a seed; a deterministic collation has no effect | `src/common/hashfn.c`; `access/hash/hashfunc.c`; `utils/adt/varchar.c`, `bcTruelen` |
| `boolean` and `date` hash like an integer. `numeric` ignores sign and scale, and has constants for zero and the special values. A row of one field has the field's hash. | `hashcharextended`, `hashdateextended`, `hash_numeric_extended`, `hash_record_extended` |
| `partition_hash` has PostgreSQL's seed and addend, and puts NULL in remainder 0 | `partitioning/partbounds.c`, `compute_partition_hash_value`; `hash_combine64` |
| A literal that is compared with a domain gets the base type, without the domain's rounding | `parse_oper.c`, `binary_oper_exact` |
| `GROUP BY` prefers an input column and `ORDER BY` an output column. A schema without `USAGE` is skipped. | `findTargetlistEntrySQL92`; `namespace.c`, and the router reads `current_schemas` |
| The scale of a merged `avg`, the order of intervals, and a NULL or negative `LIMIT` | `numeric.c`, `select_div_scale`; `timestamp.c`, `interval_cmp_value`; `executor/nodeLimit.c` |
| A dump's dollar quote does not occur in its body, its dates and floats are exact, and the `SET` lines that are omitted change no definition but a tablespace | `src/fe_utils/string_utils.c`, `appendStringLiteralDQ`; `pg_dump.c`; `pg_backup_archiver.c` |

## Not compared with a source

Read without a finding, but only against the code's own reasoning: the order in which Linux releases a process's memory and descriptors.
