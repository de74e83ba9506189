# Review of the promises since release 0.1.0

An independent reviewer (a model) compared README.md, docs/ and CHANGELOG.md before release 0.3.0 with the requirements and with the documents of 0.1.0.
It read the code where the documents disagreed. "Run" marks what it tried on PostgreSQL 18; the rest is from reading.

## New promises

| Subject | Promise |
|---|---|
| Isolation | A statement sees all or none of each transaction on several shards. Reads of a reference table never go back. |
| Time | A transaction has one `now()` on all shards, also in stored code. Catalog queries hide the wrappers, and `detach` removes them. |
| Joins | Joins along foreign and unique keys run on the shards. Other reads, updates and deletes are gathered, up to 32 MiB (writes 4 MiB). |
| Locking reads | One with `LIMIT` locks only the rows that PostgreSQL would. |
| Cursors | They work, and no cut or failover affects them. |
| Dumps | `pg_dump --schema-only` through a router shows only the application's schema. |
| Evaluated writes | Shard keys can have defaults and expressions. `INSERT ... SELECT` and locking subqueries work across shards. |
| Generated keys | Supplied values are unique across shards, and advance the sequence. |
| Key updates | They work with triggers, rules, policies and `ON CONFLICT`, and need no further privilege. |
| Statement triggers | They give one server's result or are refused. `pg_notify` works on several shards. |
| Sessions | No state passes between clients. Timeouts cover held requests. Transaction and backend IDs are constant or refused. A session never becomes another role. |
| Deadlocks | One across two shards ends after 1 s. |
| Router limits | A memory budget, and the closing of stalled clients that delay others. |
| Router security | TLS is required off loopback, certificates are reloaded, and a router's credentials cannot administer the cluster. |
| Drivers | Django and ActiveRecord are tested. |
| Migrations | Additive DDL runs during the copy. It does not restart a verification, and `rollback` aborts one that blocks it. |
| Copy | It reads standbys in snapshots of 10 s, and builds no index on a serving primary. An absent destination stops no other. |
| Streams | They continue after a failover on versions 15 and 16 too, and despite a check that refuses a committed row. |
| Verification | It continues through faults, and follows the copy. Signs of divergence stop a cut. `resync` protects a row's last copy, and repairs reference tables. |
| Ending a move | `abort` finishes despite duplicates, and `retire` despite a lost old shard. `retire` is refused while only the old shards archive their WAL. |
| Plans | They check assumed constraints against the rows, compare roles, settings and text order, and state costs and WAL retention. First layouts get those checks of constraints and code. |
| New shards | They get settings and extension versions, and refreshed materialized views. |
| Sequences | Values grow 1 to 2 times as fast as on one server, and resizing delays `nextval` by at most 625 ms. |
| Autovacuum | One that blocks a move or a migration is cancelled, also against wraparound. |
| Failover | A hung disk starts an election after 10 s. Foreign or altered data never wins one. Base backups resume, and one standby's backlog delays no promotion. |
| Attached shards | A drill does not take over a healthy shard. Patroni is supported. Ranges whose cut an asynchronous failover lost return to the old layout. |
| Restores | The map is restored from the shards, and a stale one is refused. Shards share one WAL archive across failovers, and can be restored from it. |
| Upgrades | The formats of 0.1.0 and 0.2.0 are upgraded, also during a move. |
| Monitoring | The console and the status name faults and the last hour's failovers. |
| Placement | `--hosts` restricts a layout, and instances are sized from their machine. |

## Weakened promises and new conditions

| Promise | Change | Decision |
|---|---|---|
| A cut holds writes for at most 2 s | Since 0.1.0, not under overload, a failover or a lost majority of the controllers | Restored; known issue |
| Reads are linearizable | Only for the reference tables that a statement names | Restored; known issue |
| A move loses no row | The assumption that an attachment lists every shard, and has the grants | Removed; the first is a known issue, and a missing grant stops the move |
| Stale requests and wall clocks | The assumption about clocks applied to every promise | Restored |
| An acknowledged write took effect once | Omitted | Restored |
| `retire` needs equal ranges | It needed only "a verification" | Restored |
| No transaction stays prepared | Omitted | Restored |
| A paused process holds a table lock for at most 1.5 s | Omitted | Restored |
| Copied chunks stay copied | Omitted | Restored |
| Listeners refuse peers without credentials | Omitted | Restored |
| Abort restores every acknowledged write | A duplicate is saved outside its table, and a failed verification must be repaired first | Stays: the first breaks a declared assumption, and both have upgrade steps |
| A cutover verifies first | It can use the verification that followed the copy, which misses a change that a stream loses later | Stays: that takes a second bug, and `retire` reads every row |
| `retire` verifies | `--skip-verification` | Stays: an explicit flag |
| A verification releases a stream after 0.5 s | After 10 s | Stays: it waits for no writer any more |
| The backfill adds at most 700 µs to a commit | Twice its latency, if the move has its own machines | Stays: a default that a flag overrides |
| An agent stays under 512 MB | One used 518 MB, and the other measured targets were not measured again | Stays: docs/performance.md says so |
| A failover takes 3 s after silence | Not with a rewind; 10 s with a hung disk | Wording kept; known issues |
| A changed password takes effect in 2 s | Only for new sessions, and an open one can end | Known issue |
| PostgreSQL's privileges apply | Column grants need the new key; direct logins can probe keys and change pgrekey's sequences | Known issues |
| A move carries every type with a binary format | A stored value that is not valid input stops the copy | Known issue |
| Additive DDL works during a move | It can fail on a lagging follower row | Known issue |
| A refusal has a hint | Only a reason is promised | Stays: the table of errors still refers to the hint |
| `attach` changes nothing unless its checks pass | The fence stays if the second pass fails | Stays: the cost of finding rows that commit meanwhile |
| Answers are right | New assumptions: `IMMUTABLE` is true, no whole shard is restored to an earlier state, and joins rely on assumed constraints | Stay: PostgreSQL assumes the first, and the others concern new features |
| A lock wait across shards ends after 2 to 3 s | 10 s if no session waits for the transaction | Stays: fewer false errors |
| Statements of 16 MiB; streamed results | A memory budget, and a row limit for `INSERT ... RETURNING` | Stay, with upgrade steps |
| Optional TLS; unlogged tables; backend IDs; statement triggers; `FOR UPDATE OF` a reference table; operators that read sharded tables; session state in triggers; `setval`; a consumer's grant | Refused | Stay, with upgrade steps |
| Some reads of the time; `currval` and local settings in stored code; writes that read no column under policies; large `COPY FROM` with a self-reference; materialized views that code reads | Refused without an upgrade step | Steps added |

## Contradictions in the documents of 0.1.0

| Subject | True today | Change |
|---|---|---|
| The 2 s of a cut | Missed under overload and in a failover | Known issue |
| A p99 under 10 ms | No run keeps it, and every page says so | None |
| A failover within 1 s and 3 s | It is the one promise. Overload, a rewind and a hung disk miss it | Known issues |
| Linearizable reference tables | Statements, views and functions wait for a committing write. Triggers do not (run) | Known issue |
| No row is seen twice | Holds for the changes of one transaction, and for supplied keys. Not for a delete and an insert in two transactions | Known issue |
| `abort` always works | In every phase and despite duplicates; it needs primaries, and the repair of direct DDL or a failed verification | Promise 5 says so |
| A cut delays only writes | Reads wait while a range is closed | Promise 4 says so |
| No operator after a crash | Three double faults need one, and promise 8 links to them | None |
| A new index or partition stops a stream | No longer: the applier parks the row (run, with paused agents) | None |
| Old shards are closed for good | Until `detach` | docs/attach.md says so. The help of `retire` does not |
| `plan` changes nothing | It restores the grants, password and settings of its own role | docs/planning.md says so. The help of `plan` does not |
| Sequence values after a failover | Those of a `SELECT` are not repeated; those of an uncommitted write can be | Promise 7 says so |
| PostgreSQL's answer or a refusal | The time, statement triggers, `COPY` and unset settings were changed to match; the rest is in the listed differences and known issues | None |
| Any statement works on one shard | The rules for functions and sessions apply there too | docs/sql.md says so |
| The table of refusals is complete | It is not | docs/sql.md says so |
| Traffic queues 100 ms behind DDL | Up to 700 ms in the last attempt | docs/migrations.md says so |
| `--min-rate` always applies | The copy still waits for standbys and failovers, as docs/resharding.md says | None. The flag's help omits it |
| 7,000 or 11,000 writes/s | Both figures are gone, and the formula remains | None |
| A password changes in 2 s | On managed shards; attached ones need `cluster attach`. Both pages say so | None |
| TLS to every shard | Attached shards follow their `sslmode` | docs/deployment.md says so |
| The demo moves 4 shards to 16 | 2 to 4 below 8 cores | The README says so |
| Maintenance needs `--config` or `--data-dir` | `--endpoints` works too, and the sentence is gone | None |

## Caveats that are silent wrong answers

These occur through a router, with default settings and no flag. The README's known issues now have each.

| Caveat | Evidence |
|---|---|
| A trigger reads an older reference row than its client has seen | Run: 23 of 26,079 inserts beside one writer stored the older value, and none if the `INSERT` also read the table. Only a statement's own tables and functions make it wait for the committing write |
| A fan-out sees only the later of two commits, or a statement misses a commit that another shard has shown | [No mechanism is known](../decisions/isolation-level.md) that spares statements on one shard |
| DDL without a router is not checked | Run: a directly created trigger counted one shard's rows, and such a sequence issued 1 and 2 on both shards |
| Another router learns of a new trigger late | [Open](../bugs/schema-was-not-fenced.md) |
| An `INSERT` trigger reads its shard's time in an update across partitions | [Open](../bugs/partition-move-fires-other-triggers.md) |
| Only 16 advisory locks outlast their holder's commit | [Fixed](../bugs/session-advisory-lock-ended-before-commit.md) |
| The search for a generated key uses the ranges from before its wait | [Not tried](../bugs/cut-passes-statement-on-range-set.md) |
| A locking join with `LIMIT`; a lock on a joined reference row; tied reference rows in a view; a late snapshot; a shard's own time or transaction ID; a join along a deferred foreign key; a directly added unique index; a terminated commit; nested deferred triggers | Already known issues |

These are silent too, but are stated properties and stay in the manual: a wrong hint, a broken `--assume-unique` or `--assume-colocated`, a direct read, `ctid` and `xmin` after a cut,
the order of notifications, a restore without the last WAL, `allow_asynchronous_failover`, text orders that differ outside the compared sample, and CR LF in a schema file.

## Outdated caveats

- Every restart empties unlogged tables. With `--replicas 1` a row survived `down` and `up` (run), and other new clusters refuse such tables.
- `now()` is refused beside any read of `search_path` other than `current_schema()`. An unqualified `current_setting()` works too.
- Traffic queues for at most 100 ms behind DDL, as above.

## Open bugs that only the journal had

The known issues now have those above, and these: the [recopy of a suspected range](../bugs/recopy-deletes-protected-row.md), an [unnoticed old map](../bugs/stale-map-reopens-retired-layout.md),
a [clone that acknowledges](../bugs/nonmember-acknowledges-commits.md), an [altered copy that wins](../bugs/restored-replica-wins-election.md), [writes that bypass the fence](../bugs/writes-bypass-fence.md),
a [successor role](../bugs/session-continued-as-successor-role.md), [pgrekey's sequences](../bugs/ambient-privileges-on-own-tables.md), false errors from [follower rows](../bugs/follower-row-raises-error.md) and [gathered fragments](../bugs/gather-raised-error-of-unreached-subquery.md),
a [decoding error](../bugs/migrations-check-only-final-catalogs.md), a [disk that is lost in `init`](../bugs/lost-disk-blocks-provisioning.md), and [hidden log messages](../bugs/subtransactions-block-restart.md).

Omitted as too narrow: a router that has [never reached the first shard](../bugs/attached-shards-number-columns-differently.md), a [handler in another language](../bugs/exception-handler-catches-signals.md),
which gives `08007`, and [settings or libraries](../bugs/unchecked-instance-configuration.md) that change beside a running agent.

Not checked: whether a host that is cut off from the controllers between a cut's close and its decision keeps its ranges closed for over 2 s.
