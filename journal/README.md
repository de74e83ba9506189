# Journal

Each entry has a problem, the options that were tried with their numbers, and the wrong guesses. Entries describe the code of their time; the [manual](../README.md#manual) describes the present.
`make reference` generates this index.

## Decisions

- [Absent and slow destinations](decisions/absent-destinations.md)
- [An absent index shard](decisions/absent-index-shard.md)
- [Commands are writes to the map](decisions/admin-api.md)
- [Checking --assume-unique and --assume-colocated](decisions/assumption-check.md)
- [What the code assumes about its dependencies](decisions/assumptions.md)
- [Atomic visibility of cross-shard transactions](decisions/atomic-visibility.md)
- [Attached shards](decisions/attached-shards.md)
- [Pacing the backfill and the start of new shards](decisions/backfill-pacing.md)
- [Barriers and watermarks at 16,384 pairs](decisions/barriers-and-watermarks.md)
- [One runner, the peer, and the endurance run](decisions/benchmark-runner.md)
- [Bounding the applier's work](decisions/bounded-applier-work.md)
- [The copy's snapshots: one for each chunk, on a standby](decisions/chunk-snapshots.md)
- [Verification without a long snapshot](decisions/chunked-verification.md)
- [The cluster's health in the console and the status](decisions/cluster-health.md)
- [The cost of a commit on several shards, and of a scan between cuts](decisions/commit-and-scan-cost.md)
- [A read-only transaction gets one instant of all shards](decisions/common-snapshot.md)
- [One budget of connections for each primary](decisions/connection-budget.md)
- [One rule against cycles of waits for connections](decisions/connection-holders.md)
- [Constraints that refuse a replicated row](decisions/constraint-exemptions.md)
- [Reads by the controller, and the new shards' caches](decisions/controller-reads.md)
- [The text `now` without a cast](decisions/converted-now.md)
- [COPY through the router](decisions/copy-through-the-router.md)
- [Predicting the primaries' CPU after a move](decisions/cpu-prediction.md)
- [Cursors and pg_dump](decisions/cursors-and-dumps.md)
- [The size and order of cuts](decisions/cut-speed.md)
- [Cuts under steady load and above saturation](decisions/cuts-under-load.md)
- [DDL during a move](decisions/ddl-during-a-move.md)
- [The differential test](decisions/differential-test.md)
- [Direct clients and logical consumers of old shards](decisions/direct-clients.md)
- [Direct DDL that no name reveals](decisions/direct-ddl.md)
- [etcd members, clients and leadership](decisions/etcd-membership.md)
- [Writes whose shards depend on values that PostgreSQL computes](decisions/evaluated-writes.md)
- [Exact values](decisions/exact-values.md)
- [Primaries return after a failover](decisions/failback.md)
- [The backlog after a failover](decisions/failover-backlog.md)
- [Failover](decisions/failover.md)
- [Routing by the old key built every destination first](decisions/fan-out-cache.md)
- [The fault harness](decisions/fault-harness.md)
- [What a statement asserts, and where the fence keeps its state](decisions/fence-assertions.md)
- [The fence's CPU cost for a narrow write](decisions/fence-cost.md)
- [Follower rows in unique checks](decisions/follower-rows-in-unique-checks.md)
- [Upgrading the stored formats](decisions/format-upgrade.md)
- [Overrides of now() and pg_notify() in stored code](decisions/function-overrides.md)
- [Statements that the shards cannot compute independently](decisions/gathered-statements.md)
- [Supplied values of generated keys](decisions/generated-keys.md)
- [Generated schemas in the differential test](decisions/generated-schemas.md)
- [A cutover stops on evidence that a busy machine cannot produce](decisions/guarded-cutover.md)
- [SQL that a statement's text does not show](decisions/hidden-sql.md)
- [Checking millions of operations on a hot row](decisions/history-checker.md)
- [Moving a cluster at 19,250 writes per second](decisions/hot-shard.md)
- [What no software can fix](decisions/impossibility-proofs.md)
- [A migration deparses only the tables that it has changed](decisions/incremental-inventory.md)
- [Index builds wait for idle cores](decisions/index-build-admission.md)
- [Why the isolation level across shards is not one server's](decisions/isolation-level.md)
- [Values that a sequence could still issue](decisions/issued-key-values.md)
- [A key that is deleted on one shard and inserted on another](decisions/key-reuse.md)
- [Keyless and partitioned tables, and deferrable constraints](decisions/keyless-and-partitioned-tables.md)
- [Thousands of partitions](decisions/large-schemas.md)
- [LISTEN and NOTIFY through routers](decisions/listen-and-notify.md)
- [DDL behind vacuums and long transactions](decisions/live-ddl.md)
- [Finding the written keys without changing the source](decisions/load-sampling.md)
- [Loading a new shard](decisions/load-throughput.md)
- [Hundreds of instances on one machine](decisions/local-cluster.md)
- [Reads by the old key of a customer on many shards](decisions/location-hints.md)
- [The holder of a lock sees all of the previous holder's transaction](decisions/lock-dependencies.md)
- [Progress of writes on several shards](decisions/lock-order.md)
- [Locking reads with LIMIT on several shards](decisions/locking-reads-with-limit.md)
- [The lookup index](decisions/lookup-index.md)
- [Switchover and replacing a host](decisions/maintenance.md)
- [Restoring the map](decisions/map-restore.md)
- [Storing the map](decisions/map-storage.md)
- [Small requests of a copy share a call](decisions/merged-load-requests.md)
- [Migrations during a copy and a verification](decisions/migrations-in-long-moves.md)
- [Migrations](decisions/migrations.md)
- [Monitoring, the console and the audit log](decisions/monitoring.md)
- [The speed of the copy](decisions/move-speed.md)
- [A statement checks its shard's definitions](decisions/object-digests.md)
- [An application that knows only the old key](decisions/old-key-routing.md)
- [Writes by the old key](decisions/old-key-writes.md)
- [The rights of an owner's code](decisions/owner-privileges.md)
- [The package tree](decisions/package-tree.md)
- [Applying one shard's changes in parallel](decisions/parallel-apply.md)
- [Writers park follower rows](decisions/parking-follower-rows.md)
- [Partial moves](decisions/partial-moves.md)
- [The plan's estimates of disk and duration](decisions/plan-estimates.md)
- [A busy pool grows slowly](decisions/pool-growth.md)
- [Commits that become visible before the standbys have them](decisions/postmaster-death.md)
- [Protocol details of 0.2.0](decisions/protocol-details.md)
- [Each shard records the SQL of its objects](decisions/recorded-sql.md)
- [An allow-list for the triggers of reference tables](decisions/reference-trigger-allow-list.md)
- [Failover past a replay backlog](decisions/replay-backlog.md)
- [Splitting the replica](decisions/replica-split.md)
- [A restore point is checked, not assumed](decisions/restore-points.md)
- [Detecting and repairing a restored shard](decisions/restore-repair.md)
- [Rebuilding a large, busy replica](decisions/resumable-base-backup.md)
- [Resuming a copy whose snapshot is gone](decisions/resumable-copy.md)
- [The order of RETURNING after skipped rows](decisions/returning-order.md)
- [Router: cancellation and the read lease](decisions/router-cancel-and-lease.md)
- [A router's credentials and certificate](decisions/router-credentials.md)
- [Draining a router](decisions/router-drain.md)
- [Router memory](decisions/router-memory.md)
- [Router proofs, logins to managed shards, and owners' code](decisions/router-proofs.md)
- [The router's CPU time and latency](decisions/router-speed.md)
- [Router: transactions that survive a cut](decisions/router-transactions.md)
- [Routing hints](decisions/routing-hints.md)
- [A point read without access to the server's files](decisions/row-age.md)
- [Old keys in the WAL without an index](decisions/row-identity.md)
- [An update of unchanged unique columns keeps its weak lock](decisions/row-lock-of-unchanged-unique-columns.md)
- [One index lookup for each change](decisions/row-lookups.md)
- [Row moves: graphs of cascades, and rows that return](decisions/row-move-graphs-and-returns.md)
- [Row moves run the statement in place](decisions/row-moves-in-place.md)
- [Updates of a shard key](decisions/row-moves.md)
- [Waiting for a core](decisions/scheduling.md)
- [Copying the schema to the targets](decisions/schema-copy.md)
- [Sequence values near the current ones](decisions/sequence-classes.md)
- [Unique sequence values across layouts](decisions/sequence-intervals.md)
- [Server defaults and WAL retention](decisions/server-defaults.md)
- [Splitting the router's session](decisions/session-split.md)
- [Session state on pooled connections](decisions/session-state.md)
- [Shadow report](decisions/shadow-report.md)
- [Making new shards behave like old ones](decisions/shard-parity.md)
- [One heartbeat for all routers](decisions/shared-lease.md)
- [Simulating elections, cuts and two-phase commit](decisions/simulation.md)
- [One cut of all ranges for code that could meet follower rows](decisions/single-cut.md)
- [Six documented differences from one server](decisions/single-server-differences.md)
- [Versions, extensions and libraries of new shards](decisions/software-of-new-shards.md)
- [Keeping a stream's slot through a failover](decisions/spare-slots.md)
- [Spilling the rows of a slow destination](decisions/spilled-backfill.md)
- [Merging the rows of several shards](decisions/sql-merge.md)
- [Analyzing and rewriting statements](decisions/sql-rewriting.md)
- [One set of OIDs for clients](decisions/stable-oids.md)
- [Stalled clients](decisions/stalled-clients.md)
- [Stalls of the data path](decisions/stalls-of-the-data-path.md)
- [Statement triggers on several shards](decisions/statement-triggers.md)
- [One parser for stored code](decisions/stored-code.md)
- [Group commit of the tail, and reporting convergence](decisions/tail-batching-and-convergence.md)
- [Fairness between tenants in the router](decisions/tenant-fairness.md)
- [Reads of a terminated commit](decisions/terminated-commits.md)
- [The order of the test stages](decisions/test-stages.md)
- [Tests that depend on speed](decisions/test-timing.md)
- [The throttle tells the move's effect from noise by trials](decisions/throttle-trials.md)
- [Wrappers around the time in stored code](decisions/time-wrappers.md)
- [Moving a row whose large values are not in the log](decisions/toast-on-key-change.md)
- [One transaction ID, and the remaining reads of a shard's time](decisions/transaction-id.md)
- [One `now()` for a transaction on several shards](decisions/transaction-time.md)
- [Two-phase commit](decisions/two-phase-commit.md)
- [Ascending sequence values in an INSERT on several shards](decisions/value-order.md)
- [A verification before each cutover](decisions/verification-before-each-cutover.md)
- [Verification behind the copy](decisions/verification-behind-the-copy.md)
- [Verification on the idle cores](decisions/verification-on-idle-cores.md)
- [WAL archiving](decisions/wal-archiving.md)
- [Cold connections at a cut](decisions/warm-connections.md)
- [Fewer calls, commits and cuts in a wide move](decisions/wide-moves.md)
- [Asserting the time limits](decisions/write-time-limits.md)

## Measurements

- [Recorded histories on release 0.2.0](measurements/audit-0.2.0.md)
- [Recorded histories before release 0.4.0](measurements/audit-0.4.0.md)
- [Audit of the promises](measurements/audit.md)
- [The baseline](measurements/baseline.md)
- [What the correctness fixes cost a router's clients](measurements/cost-of-fixes.md)
- [What the fixes up to 54e65aa1 cost an unchanged application](measurements/cost-of-lock-and-fence-fixes.md)
- [Design review: data path, orchestration, tests and benchmarks](measurements/design-review-data-path.md)
- [Design review of the query path, the commands and the manual](measurements/design-review-query-path.md)
- [Endurance runs of the rewritten data path and election](measurements/endurance-runs.md)
- [The full-size move under statements with only the old key](measurements/full-size-old-key.md)
- [Fuzzing the parsers](measurements/fuzzing.md)
- [Measurements of 0.1.0](measurements/measurements-0.1.0.md)
- [What the fixes of 0.5.0 cost a move](measurements/measurements-0.5.0.md)
- [A new user's trial](measurements/new-user-trial.md)
- [Old-key traffic and the customer's width on separate machines](measurements/old-key-on-separate-machines.md)
- [What the speed changes up to d250a00e gained on one machine](measurements/old-key-speed-changes.md)
- [The one-machine targets after the rewrite of the data path](measurements/one-machine.md)
- [Optimizations measured alone](measurements/optimizations-measured-alone.md)
- [Partial moves](measurements/partial-moves.md)
- [`peer` on a tmpfs, before and after the throttle's new baseline](measurements/peer-on-tmpfs.md)
- [Moves at the limits after the changes to the pools and the cuts](measurements/pools-and-held-writers.md)
- [Review of the promises since release 0.3.0](measurements/promises-review-0.4.0.md)
- [Review of the promises since release 0.1.0](measurements/promises-review.md)
- [Faults on separate machines](measurements/real-machines.md)
- [The cost of a route at 256 shards](measurements/routing-at-width.md)
- [Moves on many machines](measurements/scale.md)
- [The move on separate machines: bound by each shard's WAL connection](measurements/separate-machines.md)
- [64 to 256 shards on one disk](measurements/wide-on-one-disk.md)

## Bugs

- [An abort could fail after it had hidden a duplicate](bugs/abort-failed-after-it-hid-a-duplicate.md)
- [An abort in `preparing` left the new shards open](bugs/abort-in-preparing-left-new-shards-open.md)
- [An abort revived a saved duplicate, and never finished with many](bugs/abort-revived-or-never-saved-duplicates.md)
- [`abort` took rows that were waiting to be unparked for duplicates](bugs/abort-sets-aside-waiting-rows.md)
- [`abort` waited for a paused recopy](bugs/abort-waits-for-paused-recopy.md)
- [An absent new shard hid the rate of the copy](bugs/absent-destination-hid-backfill-rate.md)
- [An absent index shard blocked requests of other shards](bugs/absent-index-shard-blocked-requests.md)
- [An added column had the time of each shard](bugs/added-column-has-time-of-each-shard.md)
- [A migration left a generated key with duplicates](bugs/added-key-gets-generated-duplicates.md)
- [An advisory lock's key was computed under earlier settings](bugs/advisory-lock-used-earlier-settings.md)
- [An agent believed another shard after a change of addresses](bugs/agent-believed-another-shard-after-address-change.md)
- [An agent never exited after SIGTERM during a cut](bugs/agent-never-exits-during-cut.md)
- [No replica started after `ALTER SYSTEM` had lowered a limit](bugs/alter-system-lowered-standby-limit.md)
- [An altered function of an extension stopped the copy](bugs/altered-extension-function-stopped-copy.md)
- [Ordinary roles could read and write the tables of schema `pgrekey`](bugs/ambient-privileges-on-own-tables.md)
- [Any role on a shard could store commit tags and lookup receipts](bugs/any-role-records-commit-tags.md)
- [The applier kept a prepared statement for each row](bugs/applier-kept-unbounded-statements.md)
- [An asynchronous failover lost the end of a retirement](bugs/asynchronous-failover-loses-retire.md)
- [An asynchronous failover lost the steps of a cut](bugs/asynchronous-failover-lost-a-cut.md)
- [`attach` accepted a list that omits the last shard of a range function](bugs/attach-accepts-omitted-range-shard.md)
- [`attach` refused a promoted server without standbys](bugs/attach-refuses-promoted-server-without-standbys.md)
- [An attached shard's address reached another shard](bugs/attached-address-reaches-other-shard.md)
- [An attached shard's address reached a server outside the map](bugs/attached-address-reaches-server-outside-map.md)
- [Failovers of attached shards were followed by the timeline ID alone](bugs/attached-failover-by-timeline-id.md)
- [A directly attached partition lacked its lookup entries](bugs/attached-partition-lacked-lookup-entries.md)
- [A partition without defaults had no generated key](bugs/attached-partition-lacks-generated-key.md)
- [An attached shard lost the lookup entries of other shards' rows](bugs/attached-shard-lost-lookup-entries.md)
- [Attached shards numbered their columns differently](bugs/attached-shards-number-columns-differently.md)
- [The servers of an attached target could not be changed during its move](bugs/attached-target-cannot-be-updated.md)
- [A `pg_dump` of an attached shard stopped verifications and rollbacks](bugs/backup-blocks-verification.md)
- [A backup of an earlier attachment could neither serve nor be detached](bugs/backup-of-earlier-attachment-was-never-served.md)
- [The documented backups did not restore a cluster that had lost every disk](bugs/backups-do-not-restore-lost-cluster.md)
- [A batch insert generated its keys out of order](bugs/batch-insert-generates-keys-out-of-order.md)
- [A blocked tenant whose sessions had advisory locks stopped other tenants' writes](bugs/blocked-holders-stall-other-tenants.md)
- [The status showed no writes on a source whose stream was blocked](bugs/blocked-stream-reported-no-writes.md)
- [A blocked tenant or idle advisory locks used a primary's whole budget](bugs/blocked-tenant-and-advisory-locks-used-the-budget.md)
- [The budget ignored a `CONNECTION LIMIT`](bugs/budget-ignored-connection-limits.md)
- [A bulk insert delayed a cutover by over 90 s on a busy machine](bugs/bulk-insert-delays-cutover.md)
- [A cached statement kept the constants of its first execution](bugs/cached-statement-kept-its-constants.md)
- [A cancellation undid the previous statement on one shard](bugs/cancel-undoes-previous-statement.md)
- [`COMMIT AND CHAIN` lost `DEFERRABLE`](bugs/chained-transaction-lost-deferrable.md)
- [A changed host address left a shard without a reachable primary](bugs/changed-host-address-leaves-no-primary.md)
- [Every read failed after an upgrade within format version 5](bugs/changed-sql-kept-its-format-version.md)
- [The checks of a moved row run as a privileged role](bugs/checks-of-moved-row-run-privileged.md)
- [A change of a sequence's class failed a client's transaction](bugs/class-change-refuses-sequence.md)
- [`cleanup` deleted more shards than it had asked about](bugs/cleanup-deletes-unconfirmed-shards.md)
- [A write committed after its session had lost an advisory lock](bugs/commit-followed-lost-advisory-lock.md)
- [The outcome of a commit was assumed](bugs/commit-outcomes-were-assumed.md)
- [A common table hid the target of a gathered write](bugs/common-table-hides-gathered-target.md)
- [A concurrent unique index stopped its table's writes](bugs/concurrent-unique-index-blocked-writes.md)
- [The confirmation of a view's definition deadlocked the pool](bugs/confirmation-of-digests-deadlocked-pool.md)
- [`conflicts resolve` failed in a trigger on a table with forced row-level security](bugs/conflict-resolution-under-forced-row-security.md)
- [INSERT ... SELECT stored the constant of an omitted grouping set](bugs/constant-of-omitted-grouping-set.md)
- [A downstream consumer sees the parking of a follower row as a delete](bugs/consumer-sees-parking-as-delete.md)
- [A consumer sees a reference write on every shard](bugs/consumer-sees-reference-write-on-every-shard.md)
- [Controllers discarded the map to join an empty cluster](bugs/controllers-discard-map.md)
- [A copied view, policy or trigger had another digest than its original](bugs/copied-definition-had-other-digest.md)
- [Commands on a copy of a local cluster reached the original](bugs/copied-directory-addresses-original.md)
- [`plan` and `attach` took a copied shard for a different one](bugs/copied-shard-differed-from-its-original.md)
- [The batches of a COPY fired triggers early, repeatedly or never](bugs/copy-batches-fire-triggers-early.md)
- [The batches of a `COPY` read two states of a reference table](bugs/copy-batches-read-two-reference-states.md)
- [A large `COPY` kept what a conditional update had stored for its first batch](bugs/copy-filters-by-partial-aggregate.md)
- [A large `COPY` refused an upserted aggregate, and accepted one that is stored once](bugs/copy-misjudges-stored-aggregates.md)
- [A large `COPY` fired a trigger that queried its table's name between batches](bugs/copy-misses-queried-table-name.md)
- [COPY omitted a column that direct DDL had added](bugs/copy-omits-directly-added-column.md)
- [A crash of a single replica could stop its archiving](bugs/crash-of-single-replica-stops-archiving.md)
- [`MOVE` and `CLOSE` missed named portals](bugs/cursor-commands-missed-portals.md)
- [A cut hid a conflict from SERIALIZABLE](bugs/cut-hid-serializable-conflict.md)
- [A cut holds its ranges while the controllers have no majority](bugs/cut-holds-ranges-without-majority.md)
- [A cut lost rows that a writer had parked](bugs/cut-lost-rows-that-a-writer-had-parked.md)
- [A cut passes a statement on a set of ranges](bugs/cut-passes-statement-on-range-set.md)
- [A cut between the steps of a reference write skipped its cascade](bugs/cut-skips-cascade-of-reference-write.md)
- [A router that lost power kept its row locks for 15 minutes](bugs/dead-router-keeps-row-locks.md)
- [A deadlock lasts 10 s if its victim holds only an advisory lock](bugs/deadlock-victim-keeps-advisory-lock.md)
- [A default let its owner advance another role's sequence](bugs/default-advances-foreign-sequence.md)
- [A role's defaults blocked the heartbeats](bugs/deferrable-role-blocked-heartbeats.md)
- [Deferred triggers and foreign keys saw follower rows and missed returned rows](bugs/deferred-checks-see-wrong-rows.md)
- [A deferred trigger wrote in a read-only transaction](bugs/deferred-trigger-wrote-in-read-only-transaction.md)
- [A derived statement inferred another type for a parameter](bugs/derived-statement-inferred-other-parameter-type.md)
- [Result descriptions and portals were not tracked](bugs/descriptions-and-portals-were-not-tracked.md)
- [`detach` kept the increment of a renamed sequence with intervals](bugs/detach-keeps-increment-of-renamed-sequence.md)
- [`cluster detach` left a slot on a standby that was down](bugs/detach-left-spare-slot.md)
- [`detach` rewound a sequence that direct DDL had renamed](bugs/detach-rewinds-a-renamed-sequence.md)
- [`detach` rewound a sequence that never had a scheme](bugs/detach-rewinds-a-sequence-without-a-scheme.md)
- [The digest took `INCLUDE` columns for key columns](bugs/digest-took-include-columns-for-key-columns.md)
- [Writes and logins waited for the lock of an unused table](bugs/digests-waited-for-table-locks.md)
- [Triggers and sequences of direct DDL gave each shard its own result](bugs/direct-ddl-is-not-checked.md)
- [A direct rename of a generated key failed every insert](bugs/direct-rename-fails-inserts.md)
- [A direct rewrite during a cut was lost](bugs/direct-rewrite-during-a-cut-is-lost.md)
- [Evidence of divergence stopped no cut, and `resync` deleted the last copy of a row](bugs/divergence-did-not-stop-cuts.md)
- [A divided transaction left follower rows without their parent](bugs/divided-transaction-leaves-orphaned-follower-rows.md)
- [A divided write read two states of a reference table](bugs/divided-write-reads-two-reference-states.md)
- [`cluster down` left the processes running after a typo in the configuration](bugs/down-leaves-processes.md)
- [A drill took over beside a standby that the DSN omitted](bugs/drill-beside-an-unlisted-standby.md)
- [A drill took over beside an unlisted standby of the same name](bugs/drill-beside-standby-of-same-name.md)
- [A dropped sequence leaves duplicate numbers](bugs/dropped-sequence-leaves-duplicate-numbers.md)
- [`pg_dump` combined the schema from before a migration with the rows from after it](bugs/dump-combined-old-schema-with-new-rows.md)
- [`pg_dump --encoding` wrote a file that does not restore](bugs/dump-declared-wrong-encoding.md)
- [The dump of a shard loaded, but served nothing](bugs/dumped-fence-is-kept.md)
- [Names and values in a dump were read as syntax](bugs/dumps-edited-as-text.md)
- [Each shard generated its own value where one server has one](bugs/each-shard-generates-a-value.md)
- [Deferred triggers that ran before the commit fired their nested triggers too early](bugs/early-deferred-triggers-nest.md)
- [The enclosing triggers scan more rows than the application's query](bugs/enclosing-triggers-scan-too-many-rows.md)
- [A lagging eviction of 0.1.0 deleted a row during an aborted rollback](bugs/eviction-deleted-row-in-aborted-rollback.md)
- [A key update's delete of its own follower row was replicated](bugs/eviction-was-replicated.md)
- [Exception handlers caught pgrekey's own errors](bugs/exception-handler-catches-signals.md)
- [Statements failed after one shard had exempted a domain's check](bugs/exempted-domain-changed-type-digest.md)
- [Shards issued the last values of an exhausted sequence again](bugs/exhausted-sequence-reissues-values.md)
- [A view that was replaced by its query skipped its column privileges](bugs/expanded-view-skips-column-privileges.md)
- [A failed `BEGIN` opened a transaction block](bugs/failed-begin-opened-transaction-block.md)
- [A failed disk gave clients `58030` before its failover](bugs/failed-disk-gives-io-errors.md)
- [A failed fan-out read the other shards' replies to their end](bugs/failed-fan-out-read-endless-reply.md)
- [A failed login kept a transaction prepared](bugs/failed-login-kept-transaction-prepared.md)
- [`COMMIT` stored half of a transfer after a failed `SAVEPOINT`](bugs/failed-savepoint-commits-half-of-transfer.md)
- [A failing stream reported a lag of one second](bugs/failing-stream-reported-no-lag.md)
- [The reply with the rows that a copy had missed had no size limit](bugs/fetch-reply-had-no-size-limit.md)
- [A role's first login needed a controller](bugs/first-login-needed-controller.md)
- [The follower filter needs `SELECT` on the new key (open)](bugs/follower-filter-needs-new-key.md)
- [Follower rows raised errors](bugs/follower-row-raises-error.md)
- [Another tool's sequence blocked the upgrade for good](bugs/foreign-sequence-blocks-upgrade.md)
- [A function returned a second transaction ID](bugs/function-returned-second-transaction-id.md)
- [A function that read a setting returned used sequence values](bugs/function-with-setting-returned-used-sequence-value.md)
- [A gathered statement raised the error of a subquery that no row reached](bugs/gather-raised-error-of-unreached-subquery.md)
- [A gathered read with `now()` was refused above `READ COMMITTED`](bugs/gathered-read-with-time-was-refused.md)
- [A gathered write combined two snapshots](bugs/gathered-write-combines-snapshots.md)
- [A gathered write evaluated a volatile view twice](bugs/gathered-write-evaluates-view-twice.md)
- [Gathered XML depended on xmloption](bugs/gathered-xml-depends-on-xmloption.md)
- [Statements behind a prepared row move closed a connection at each retry](bugs/held-statements-close-their-connections.md)
- [Sessions that held a connection or memory deadlocked the pools](bugs/holders-deadlocked-pools-and-memory.md)
- [A hung test used the whole time limit, and left no stacks](bugs/hung-test-used-whole-time-limit.md)
- [An identity column in the shard key repeated values](bugs/identity-key-repeats-values.md)
- [Idle sessions kept their last statement](bugs/idle-sessions-kept-last-statement.md)
- [A recreated definition got another operator](bugs/implicit-operators-resolve-differently.md)
- [A repeated `init` used a host that was removed from the file](bugs/init-keeps-removed-host.md)
- [An intermittent outage of the archive lost a segment](bugs/intermittent-archive-outage-lost-segment.md)
- [`cluster up` deleted a cluster whose first start was interrupted](bugs/interrupted-first-start-deletes-cluster.md)
- [An interrupted restore of a local cluster cannot be repeated](bugs/interrupted-restore-is-not-repeatable.md)
- [A join locked one copy of a reference row](bugs/join-locked-one-reference-copy.md)
- [A join missed rows while a deferred foreign key was violated](bugs/join-missed-rows-under-deferred-foreign-key.md)
- [A jsonpath value stopped a stream](bugs/jsonpath-value-stops-stream.md)
- [Writers that reused keys starved the applier](bugs/key-reuse-starves-applier.md)
- [A key update across partitions failed between cuts](bugs/key-update-across-partitions.md)
- [One large `DELETE` in a table without a primary key blocked the rollback](bugs/keyless-delete-blocks-rollback.md)
- [The scan for removed keyless rows read every large value of a tenant](bugs/keyless-scan-read-large-values.md)
- [A keyword of a newer grammar hid a function call](bugs/keyword-hides-function-call.md)
- [A lagging standby blocked the verification of reference tables](bugs/lagging-standby-blocks-reference-verification.md)
- [Large values in one heap block stopped the copy](bugs/large-block-stopped-the-copy.md)
- [An advisory lock after the last write had no mirror](bugs/late-advisory-lock-had-no-mirror.md)
- [An advisory lock after the last write does not protect the commit](bugs/late-lock-has-no-mirror.md)
- [A later login read the source of a partial move](bugs/later-login-read-source-of-partial-move.md)
- [A later login read an outdated shard](bugs/later-login-reads-outdated-shard.md)
- [A later PostgreSQL version stored values that the old shards lack](bugs/later-version-stored-values-that-old-shards-lack.md)
- [A locking portal returns rows that one server would not](bugs/locking-portal-returns-changed-rows.md)
- [A locking read with LIMIT saw a part of a transaction](bugs/locking-read-combines-snapshots.md)
- [A locking read with LIMIT misses a row whose key changes and changes back](bugs/locking-read-misses-returned-row.md)
- [The log's size missed an exposed commit](bugs/log-missed-exposed-commit.md)
- [Logins needed an old shard after the last cut](bugs/logins-needed-an-old-shard.md)
- [The write delay of an abort ended while the applier worked on a long batch](bugs/long-batch-ended-write-delay.md)
- [A join by the old key lost its follower filter](bugs/lookup-drops-follower-filter.md)
- [A lost shard that owned no range coordinated a commit](bugs/lost-coordinator-owned-no-range.md)
- [A disk that was lost in `provisioning` blocked the move](bugs/lost-disk-blocks-provisioning.md)
- [An old shard that was lost after a failed verification blocked `retire`](bugs/lost-old-shard-blocked-retirement.md)
- [A shard that was lost during an index build blocked `abort` and `retire`](bugs/lost-shard-in-index-build-blocks-the-end.md)
- [A lost slot of a protected range blocked `abort` for good](bugs/lost-slot-of-protected-range-blocks-abort.md)
- [Controllers and managed targets that were lost together stranded the sources](bugs/lost-targets-stranded-the-sources.md)
- [A restore of the map hid the restore of an attached shard](bugs/map-restore-hid-restore-of-attached-shard.md)
- [A transaction that waited for memory stopped other tenants' large statements](bugs/memory-waiter-stalls-other-tenants.md)
- [A migration dropped a function of the fence](bugs/migration-dropped-row-age-function.md)
- [A migration failed with 42P01 at its start](bugs/migration-outlives-its-record.md)
- [Every migration locked the tables with a wrapped default](bugs/migration-reinstalled-wrapper.md)
- [A migration reused a prepared statement from before its own DDL](bugs/migration-reused-statement-of-earlier-schema.md)
- [Migrations checked only the final catalogs](bugs/migrations-check-only-final-catalogs.md)
- [Frequent migrations starved the start of a move](bugs/migrations-starved-start-of-move.md)
- [Revoked privileges blocked a copy or an abort](bugs/missing-privileges-blocked-a-move.md)
- [A move terminated a `COPY` that was transferring data](bugs/move-terminated-active-copy.md)
- [A move terminated a transaction whose client was busy](bugs/move-terminated-busy-transaction.md)
- [A new copy waited for a whole queue of lock waiters](bugs/new-copy-waited-for-lock-queue.md)
- [New shards lacked row-level security during the copy](bugs/new-shards-lacked-row-security.md)
- [The next leader observed the standbys too late](bugs/next-leader-observed-standbys-late.md)
- [A shard stayed without a primary if its host failed during another replica's rewind](bugs/no-election-during-rewind.md)
- [A server that was no replica of a shard acknowledged or answered for it](bugs/nonmember-acknowledges-commits.md)
- [A unique index over old NULLs counted as the primary key](bugs/not-valid-not-null-counted-as-key.md)
- [A listener got the notification of a lost commit](bugs/notification-of-lost-commit.md)
- [A notification arrived before its transaction's rows](bugs/notification-preceded-its-rows.md)
- [The text `now` beside an ignored word was each shard's time](bugs/now-beside-ignored-word.md)
- [Prepared object checks accumulated on backends](bugs/object-checks-accumulated-on-backends.md)
- [An open transaction that has reused a key stops the streams to its shard](bugs/open-key-reuse-stops-the-streams-to-its-shard.md)
- [An operator read a reference table without the fence](bugs/operator-reads-without-fence.md)
- [Operators and casts read the rows of one shard](bugs/operators-and-casts-read-one-shard.md)
- [Ordered sequence values broke plain batch inserts](bugs/ordered-values-break-plain-batches.md)
- [Another router missed a new trigger that supplies a generated key](bugs/other-router-misses-new-key-trigger.md)
- [Two overlapping attachments made every shard unreachable](bugs/overlapping-attach-replaced-identity.md)
- [nextval returned used values of an overlapping sequence](bugs/overlapping-sequence-returns-used-values.md)
- [The overrides showed in `search_path`, and its readers were refused](bugs/overrides-show-in-search-path.md)
- [The refusal of an oversized row move took over a minute](bugs/oversized-row-move-times-out.md)
- [The application's own now() was replaced](bugs/own-now-function-is-replaced.md)
- [A panic outside a session's goroutine ended the router](bugs/panic-outside-session-ended-router.md)
- [A prepared parameter was read as its column's new type](bugs/parameter-read-as-new-column-type.md)
- [A literal of a point read changed its meaning as a parameter](bugs/parameterized-literal-changed-its-meaning.md)
- [One statement could end the router](bugs/parser-limits-underestimated.md)
- [The result of a partial move was taken for the layout that was attached](bugs/partial-result-was-taken-for-attached-layout.md)
- [An update across partitions fired triggers that the router ignored](bugs/partition-move-fires-other-triggers.md)
- [A key update across partitions conflicts with a follower row](bugs/partition-update-conflicts-with-follower-row.md)
- [An update across partitions duplicated a generated key](bugs/partition-update-duplicates-key.md)
- [A number in a notification's payload was translated as an OID](bugs/payload-translated-as-oid.md)
- [pg_upgrade changed the identity of an attached shard](bugs/pg-upgrade-changes-shard-identity.md)
- [The plan accepted states that the new shards would lack](bugs/plan-accepts-states-that-new-shards-lack.md)
- [A plan refused a check within its owner's rights](bugs/plan-refused-check-within-owners-rights.md)
- [The planner could skip the read assertion](bugs/planner-skips-read-assertion.md)
- [Pooled connections cached authorization](bugs/pooled-connections-cached-authorization.md)
- [A pooled statement kept the former type of a column](bugs/prepared-statement-kept-former-column-type.md)
- [Prepared statements kept old schemas](bugs/prepared-statements-kept-old-schemas.md)
- [All primaries were in one failure domain](bugs/primaries-shared-one-domain.md)
- [A probe returned an error that an outdated version of a moved row caused](bugs/probe-returned-error-of-moved-row.md)
- [During a purge, a reused key finds the moved tenant's children](bugs/purge-leaves-children-of-reused-key.md)
- [A column called "order" stalls writes between cuts](bugs/quoted-keyword-ends-trigger-condition.md)
- [A read by the old key pinned a connection that it had released](bugs/read-by-old-key-pinned-released-connection.md)
- [A read shows the wrong modes of its transaction](bugs/read-shows-wrong-transaction-modes.md)
- [Transactions that read on a second shard starved that shard's other statements](bugs/reading-holders-starve-other-requests.md)
- [Reads by the old key waited for each other's connections](bugs/reads-by-old-key-deadlocked-pool.md)
- [A standby that was being rebuilt counted as healthy](bugs/rebuilding-standby-counted-as-healthy.md)
- [A recopy still deleted the last copy of a row](bugs/recopy-deletes-protected-row.md)
- [A recopy omitted writes to a table without a primary key](bugs/recopy-omits-keyless-writes.md)
- [A recreated sequence issued the same values on every shard](bugs/recreated-sequence-repeats-values.md)
- [A redirected upsert ran its trigger on another shard](bugs/redirected-upsert-runs-trigger-elsewhere.md)
- [The copies of a reference table fired other triggers than the leader](bugs/reference-copies-fire-other-triggers.md)
- [The check of nested firings missed three orders, and refused a tree](bugs/reference-copies-reorder-pending-firings.md)
- [The copies of a reference table ran the application's code again](bugs/reference-copies-run-code-again.md)
- [A reference row that changed its partition fired other triggers on the copies](bugs/reference-partition-move-fires-other-triggers.md)
- [A reference row that changed its partition fired its update trigger on one shard](bugs/reference-partition-move-skips-a-trigger.md)
- [New shards scanned reference tables for each changed row](bugs/reference-tables-lack-index-during-copy.md)
- [A reference table's trigger fails beside a generated column of a `NOT NULL` domain](bugs/reference-trigger-fails-on-a-generated-domain.md)
- [A reference table's trigger was refused for comparing `NEW` with `OLD`](bugs/reference-trigger-is-refused-for-row-comparison.md)
- [A trigger with an exception handler was refused for a write that it had skipped](bugs/reference-trigger-is-refused-for-skipped-write.md)
- [A reference table's trigger was refused for a column that it does not read](bugs/reference-trigger-is-refused-for-unread-column.md)
- [Between cuts, a reference table's trigger fails on follower rows](bugs/reference-trigger-meets-follower-rows.md)
- [The copies miss an error that one firing of a reference table's trigger catches](bugs/reference-trigger-misses-error-of-one-firing.md)
- [A reference table's `BEFORE` trigger read the leader's final row on the copies](bugs/reference-trigger-reads-final-row-on-copies.md)
- [A reference table's trigger took another path on the copies](bugs/reference-trigger-takes-other-path-on-copies.md)
- [A reference table's trigger with a depth guard wrote twice on the copies](bugs/reference-trigger-with-depth-guard-fires-twice.md)
- [An update of a reference row waited for the inserts of its children](bugs/reference-update-assigned-unique-columns.md)
- [A `BEFORE` trigger's validation failed falsely on the copies](bugs/reference-validation-reads-its-own-write.md)
- [The repair copied the reference tables from the shard that had lost the most](bugs/repair-copies-reference-rows-from-oldest-shard.md)
- [The repair never ended after a reference table was renumbered](bugs/repair-fails-on-renumbered-reference-rows.md)
- [A repeated `cluster attach` erased the record of a drill](bugs/repeated-attach-forgets-drill.md)
- [A repeated `up`, `start` or `run` ignored flags that disagreed](bugs/repeated-command-ignores-flags.md)
- [A repeated migration stored the rows of other shards](bugs/repeated-migration-duplicates-inserted-rows.md)
- [Repeated parking keeps a cut from finishing](bugs/repeated-parking-starves-a-cut.md)
- [A repeated read sends two row descriptions](bugs/repeated-read-sends-two-descriptions.md)
- [`replace-host` deleted the only copies of unarchived WAL](bugs/replace-host-deletes-unarchived-wal.md)
- [A replaced type or table kept its OID](bugs/replaced-object-kept-client-oid.md)
- [A replaced standby blocked every later failover](bugs/replaced-standby-blocks-later-failover.md)
- [`conflicts resolve` reported the deletion of a row that a trigger had kept](bugs/resolve-reported-deletion-of-kept-row.md)
- [In-doubt transactions blocked writes after their coordinator's failover](bugs/resolver-waits-after-failover.md)
- [The summary of `cluster restart` omitted the routers](bugs/restart-summary-omitted-routers.md)
- [A shard stayed closed after a restore from an archive that lacked the end of a move](bugs/restore-loses-end-of-move.md)
- [A restore point spanned a gap in the archive](bugs/restore-point-spanned-archive-gap.md)
- [A restore required the attached targets that its point omits](bugs/restore-required-omitted-attached-targets.md)
- [A shard that was restored from an archive without its last timeline got no primary](bugs/restored-backup-below-watermark.md)
- [A restored cluster reused the WAL file names of an abandoned move](bugs/restored-cluster-reused-layout-id.md)
- [A restored map of an earlier release was not upgraded](bugs/restored-map-of-earlier-release-was-not-upgraded.md)
- [A restored replica won an election and replaced the intact ones](bugs/restored-replica-wins-election.md)
- [A restored shard lacked the lookup entries of other shards' rows](bugs/restored-shard-lacks-lookup-entries.md)
- [A restored shard repeated sequence values](bugs/restored-shard-repeats-sequence-values.md)
- [A restored source of a partial move served the moved rows again](bugs/restored-source-kept-moved-rows.md)
- [`retire` accepted an archiver that had hung for under 10 minutes](bugs/retire-accepted-a-recently-hung-archiver.md)
- [`retire` accepted a suspended archiver after a base backup](bugs/retire-accepted-suspended-archiver-after-base-backup.md)
- [`retire` accepted a shard whose third replica had never been created](bugs/retire-accepts-uncreated-standby.md)
- [`retire` missed an archiver that counted no failure](bugs/retire-missed-an-archiver-without-counted-failures.md)
- [A retired shard granted advisory locks](bugs/retired-shard-granted-advisory-lock.md)
- [Rewrites changed a statement's meaning](bugs/rewrites-change-meaning.md)
- [A rollback served the rows that a damaged index had hidden from the stream](bugs/rollback-served-rows-behind-damaged-index.md)
- [A rollback undid `setval`](bugs/rollback-undid-setval.md)
- [The verification before a rollback needed every shard](bugs/rollback-verification-needed-every-shard.md)
- [A router applies one attached shard's time zone to another](bugs/router-applies-time-zone-of-other-shard.md)
- [Routers missed generated keys and columns of direct DDL](bugs/routers-miss-direct-ddl.md)
- [A row lock ended before its transaction was visible](bugs/row-lock-ended-before-its-transaction-was-visible.md)
- [A row move authorized the application's code](bugs/row-move-authorizes-application-code.md)
- [Row-level security hid rows from the copy and the verification alike](bugs/row-security-hides-rows-from-the-move.md)
- [Loading a dump fired `ENABLE ALWAYS` triggers](bugs/schema-file-fires-always-triggers.md)
- [Loading a dump removed carriage returns from values](bugs/schema-file-loses-carriage-returns.md)
- [A router planned with an earlier schema than the shards had](bugs/schema-was-not-fenced.md)
- [One client's searches filled the pool of a shard with a locked table](bugs/searches-fill-pool-of-locked-shard.md)
- [A second comment made an INSERT look like a COMMIT](bugs/second-comment-disables-follower-parking.md)
- [A second restore of a single replica omitted archived commits](bugs/second-restore-omits-archived-commits.md)
- [A session-level advisory lock ended before its holder's commit](bugs/session-advisory-lock-ended-before-commit.md)
- [A session continued as the new role of its name](bugs/session-continued-as-successor-role.md)
- [A session's state differed from that on one server](bugs/session-state-differed-from-postgresql.md)
- [The coalescer, the applier and the verification disagreed on which rows are the same](bugs/several-definitions-of-row-equality.md)
- [A shared log file made a standby vote before the end of its replay](bugs/shared-log-file-misleads-election.md)
- [An update without the row trigger stored a time that stops the stream](bugs/skipped-row-trigger-admitted-invalid-time.md)
- [A slow disk of a controller blocked failovers](bugs/slow-controller-disk-blocked-failover.md)
- [A failover after a healed partition exceeded 3 s](bugs/slow-failover-after-healed-partition.md)
- [A spare slot stayed unusable on an idle PostgreSQL 15 shard](bugs/spare-slot-stayed-inconsistent-on-idle-shard.md)
- [Sparse rows exceeded an agent's memory](bugs/sparse-rows-exceeded-agent-memory.md)
- [Spilled rows bypassed the throttle](bugs/spill-ignores-max-rate.md)
- [A backlog that drained from the spool had no predicted end](bugs/spool-hides-shrinking-backlog.md)
- [An old state made agents delete the serving shards](bugs/stale-controller-deletes-serving-shards.md)
- [A stale controller made the hosts forget a shard's first primary](bugs/stale-controller-spoils-inventories.md)
- [A cluster with a stale map detached another cluster's shards](bugs/stale-map-detaches-shards.md)
- [An old map reopened a retired layout](bugs/stale-map-reopens-retired-layout.md)
- [A stale router's probe returned the error of a retired shard](bugs/stale-probe-reports-missing-column.md)
- [A node that answered but could not work was never replaced](bugs/stalled-node-is-never-replaced.md)
- [A standby archived the segments that a new primary lacked only after a delay](bugs/standby-archived-missing-segments-late.md)
- [The documented restore of a standby's backup never ended](bugs/standby-backup-never-finishes-recovery.md)
- [Steady short transactions kept every cut from committing](bugs/steady-transactions-starve-cuts.md)
- [Stored code has each shard's transaction ID, and computed text each shard's time](bugs/stored-code-has-transaction-id-of-each-shard.md)
- [Stored code reads follower rows](bugs/stored-code-reads-follower-rows.md)
- [A trigger or a foreign key reads an older reference row than its client](bugs/stored-code-reads-old-reference-row.md)
- [The stream read a whole tenant for each updated row](bugs/stream-finds-rows-by-secondary-index.md)
- [A shard had no primary after a power loss during a transaction with many savepoints](bugs/subtransactions-block-restart.md)
- [A new role got a renamed role's connections if `pg_roles` was revoked](bugs/successor-role-was-unnoticed-without-pg-roles.md)
- [One repair in 16 did not name the last partial transaction](bugs/summary-hid-last-partial-transaction.md)
- [A new owner generated a key that a client had supplied](bugs/supplied-key-is-generated-after-cut.md)
- [A suspended agent held a chunk's snapshot](bugs/suspended-agent-held-chunk-snapshot.md)
- [A switchover and back left a gap in the WAL archive](bugs/switchback-leaves-archive-gap.md)
- [A reference table with the name of a built-in type could not be written](bugs/table-with-name-of-type.md)
- [`cutover --tenant` refused a tenant whose rows were new](bugs/tenant-cutover-misses-new-rows.md)
- [`cutover --tenant` moved one range of a split tenant](bugs/tenant-cutover-moves-part.md)
- [Tests that lost strictness after they had failed](bugs/tests-weakened-after-failures.md)
- [Shards chose different tied reference rows under privileges](bugs/tied-reference-rows-with-privileges.md)
- [Corrections of the time stored wrong values](bugs/time-corrections-store-wrong-values.md)
- [A time wrapper enabled a trigger that a partition had disabled](bugs/time-wrapper-enables-partition-trigger.md)
- [Timers belonged to connections, not to requests](bugs/timers-belonged-to-connections.md)
- [A trigger hid the warning of a cancelled commit](bugs/trigger-hides-warning-of-cancelled-commit.md)
- [A trigger reads a soft-deleted follower row](bugs/trigger-reads-updated-follower-row.md)
- [A long write on three shards failed after one brief lock wait](bugs/turn-counted-as-lock-wait.md)
- [Two clusters moved databases of one server](bugs/two-moves-share-a-server.md)
- [Two sessions held one advisory lock after a failed link](bugs/two-sessions-held-one-advisory-lock.md)
- [The cutover of a partial move waited for a shard that it does not affect](bugs/unaffected-shard-blocks-partial-cutover.md)
- [An unchecked configuration disabled failovers](bugs/unchecked-instance-configuration.md)
- [A power loss just after a failover left a shard without a primary](bugs/unfinished-first-segment-blocks-election.md)
- [An unused branch of a trigger stalls or fails writes between cuts](bugs/unused-trigger-branch-stalls-writes.md)
- [An update of two independent reference trees is refused](bugs/update-of-two-reference-trees-is-refused.md)
- [The upgrade accepted a trigger that the earlier release had refused](bugs/upgrade-accepted-refused-trigger.md)
- [The upgrade dropped the declared `MAXVALUE` of attached sequences](bugs/upgrade-drops-declared-maxvalue.md)
- [An upgrade during an abort deleted a saved duplicate](bugs/upgrade-in-abort-deleted-saved-duplicate.md)
- [An upgrade in a move dropped the limits of sequences](bugs/upgrade-in-move-drops-sequence-limits.md)
- [An upgraded cluster lacked the check of an assigned key](bugs/upgrade-omitted-check-of-assigned-key.md)
- [After the upgrade, a sequence issued an id that the application had supplied](bugs/upgrade-reissues-supplied-key.md)
- [An upgrade test failed its checker on busy cores](bugs/upgrade-test-fails-on-busy-cores.md)
- [After the upgrade, joins relied on constraints that release 0.1.0 had not enforced](bugs/upgrade-trusts-unchecked-constraints.md)
- [The identity index of release 0.1.0 blocked the end of an upgraded move](bugs/upgraded-move-identity-index.md)
- [An upgraded move lacks the triggers that park read rows](bugs/upgraded-move-lacks-read-triggers.md)
- [Sequences of a move that release 0.1.0 had started still jumped](bugs/upgraded-move-sequence-jump.md)
- [An upgraded primary counted as foreign data after two crashes](bugs/upgraded-primary-is-foreign.md)
- [An upsert by a generated key reported a false violation](bugs/upsert-reports-false-violation.md)
- [An upsert by a generated key was refused between cuts](bugs/upsert-updates-follower-row.md)
- [The verification accepted the rows that the applier had missed](bugs/verification-shared-the-appliers-lookup.md)
- [A schema file's view bypassed forced row-level security](bugs/view-bypassed-forced-row-security.md)
- [The warm-up before a cut panicked](bugs/warm-up-panics-in-probe-selection.md)
- [A standby's wildcard stopped commits after a switchover](bugs/wildcard-on-attached-standby.md)
- [A write waited for a balancer that had slowed down](bugs/write-waited-for-slow-sequence-balancer.md)
- [Writers of one supplied key starve one another (open)](bugs/writers-of-one-supplied-key-starve.md)
- [Direct writes bypassed the fence or the stream](bugs/writes-bypass-fence.md)
