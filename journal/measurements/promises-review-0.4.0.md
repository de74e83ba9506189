# Review of the promises since release 0.3.0

An independent reviewer (a model) compared README.md, docs/ and CHANGELOG.md at dab6be2 with those of cc5dd91. It continues [the earlier review](promises-review.md).
It read the journal's changes, and searched the rest for open cases. "Run" marks what it tried on PostgreSQL 18; the rest is from reading.

## New promises

| Subject | Promise |
|---|---|
| Upgrades | Format 4 is reached from every release, also during a move. |
| The fence | It binds the administrator as `replica`, and subscriptions to reference tables. |
| Direct DDL | A new trigger that uses sharded rows without their key is refused. Outside a move, the leader interleaves a new sequence. |
| Old maps | After `--force-new-cluster` or `trust-disk`, nothing changes until every shard of one layout has answered. |
| Failover | A deployed primary whose disk alone hangs starts an election after 2 s. A drill does not take over beside a stopped primary. |
| Archives | Every replica archives what a former primary missed. `retire` notices an archiver that exits or hangs. |
| Restores | The backups alone restore a cluster. Lookups miss no row after an attached shard's restore or asynchronous failover. |
| Last copies | A lost slot recopies no range that awaits its verification. |
| Plans | They refuse a sampled invalid value, and a check that exceeds its owner's rights. |
| Migrations | A lagging follower row causes no false violation. |
| Triggers | Those of reference tables, of a `COPY` and of a commit give one server's result or are refused. |
| Locks | All advisory locks outlast their commit, and a retired shard grants none. A dead router's sessions on attached shards end after 30 s. |
| Portals | `MOVE FORWARD` and `CLOSE` reach them. |

## Weakened promises and new conditions

docs/guarantees.md is unchanged.

| Promise | Change | Decision |
|---|---|---|
| A failover takes 3 s | The 10 s of a hung disk left the known issues, but a local cluster keeps them | Known issue again, with the 6 s of stalled replication |
| The map can be restored | Its refusal after the loss of targets that own ranges left the known issues, and became a caveat | Belongs in the known issues: see below |
| The leader follows a promoted server | Without standbys, only if the others answer | Stays: it prevents a loss, and has an upgrade step. The refusal of `cluster attach` is a bug |
| Checks in an update of a shard key | They can use every table, not only reference tables | Already a known issue |
| A client can pause in a result | On attached shards, for 256 MiB and 30 s | Stays, with an upgrade step: the cost of ending a dead router's locks |
| A move needs no operator | After a lost slot, a range that awaits its verification needs `resync` | Stays, with an upgrade step: the recopy lost a row |
| Triggers of reference tables, of a `COPY` and of a commit; tied views; owners' checks; an overloaded `current_setting` | Refused | Stay, with upgrade steps. The manual lacked three, and now has them |
| A reference write of over 250 parts; a `COPY` whose trigger matches follower rows; commands on an unconfirmed map; `retire` without an archiver | Refused without an upgrade step | Steps added |

The 22 contradictions of 0.1.0 are still settled. That of the failover's 3 s had returned, as above. Triggers now wait for a reference write, and the help of `plan` and `retire` is right.

## Fixed bugs that were still known issues

"An old map while the shards are down" and "A power loss with an external `log_directory`". Both scripts passed 5 of 5 runs. `is_intermittent` hid that, and would hide a regression.

## Silent wrong answers and losses that the known issues lacked

These are now part of an existing entry:

- A statement misses a running commit that one on another shard has seen.
- With fewer than 25 keys, `attach` accepts an omitted shard under `modulo` too (run).
- [Direct DDL](../bugs/direct-ddl-is-not-checked.md) that replaces accepted code, or creates a sequence during a move.
- [Follower rows](../bugs/stored-code-reads-follower-rows.md) in a statement trigger, or in a move of an earlier release.
- [An altered copy](../bugs/restored-replica-wins-election.md) of a primary that has run since before 0.3.0.

These fit no entry, and had no test at dab6be2:

| Case | Evidence |
|---|---|
| A function that reads any setting returns used values of a sequence that overlaps between attached shards | Run: it returned 1 beside 100 rows. docs/attach.md has it as a caveat |
| A reference table's trigger passes a volatile value to sharded rows in a setting, or to an earlier step of a loop | Run, for the setting: two shards stored two UUIDs. [Journal](../bugs/reference-copies-fire-other-triggers.md) |
| A join with `LIMIT` shows part of a transaction through a function in its select list, or in a selection without locks | [Journal](../bugs/locking-read-combines-snapshots.md) |
| Another router does not know a new trigger or policy for milliseconds | [Journal](../bugs/schema-was-not-fenced.md); only generated keys and the time are fenced |
| A deferred check runs too early in a commit on several shards | [Journal](../bugs/early-deferred-triggers-nest.md) |
| An old map is not frozen if it needs an upgrade, or if its controller is killed at the start | [Journal](../bugs/stale-map-reopens-retired-layout.md) |
| A drill takes over if the DSN omits a synchronous standby | [Journal](../bugs/attached-failover-by-timeline-id.md) |
| A failover leaves a gap with `archive_library`, or a command in `ALTER SYSTEM` | [Links](../bugs/switchback-leaves-archive-gap.md), [archiving](../decisions/wal-archiving.md) |
| Lookups miss rows after an attached shard's restore without a new timeline, or as a standby | [Journal](../bugs/attached-shard-lost-lookup-entries.md) |
| `cluster restore` is refused if the controllers and the new shards are lost after a cut | [Journal](../bugs/lost-targets-stranded-the-sources.md); it is not silent |

The stated properties that the earlier review left in the manual are unchanged.

## Past damage

The changelog had checks only for 0.1.0. It now has those for 0.2.0 and 0.3.0, derived from its lists of fixes.
