# Detecting and repairing a restored shard

## Problem

A restored shard served at once. Scripts showed reissued generated keys, outdated reference rows, the format of an earlier release, and half of a transfer under a healthy status.
A promoted backup of an attached shard was not even detected, so lookups missed the rows of other shards.

## Detection on attached shards

| Option | Decision |
|---|---|
| A counter that each probe commits | Five commits a second on each shard, and a change of the group that reaches every node. It misses the last interval too |
| A replication slot as a mark, which base backups omit | Exact for backups, but misses snapshots, and Patroni drops unknown slots |
| Repair after every restart | A restart would need all other shards, and the lookup index would be lost each time |
| **Compare the end of each recovery with the highest probed position** | Chosen. It writes nothing to the shard |

An earlier entry rejected that comparison, because a flush position can be inside a record. Such a position is a multiple of the page size, so those are skipped.
The positions are one etcd record outside the groups, written at most once a second. The WAL of a base backup or an archive ends with a segment, which covers the commits after the last probe.
A crash right after a segment switch looks the same, and costs a needless repair and that shard's part of the lookup index.

Routers could reconnect before the leader's next probe. They now use only the start time that the leader has recorded, which their heartbeat already returned, so no statement was added.
The leader retries a lost primary every 20 ms. The cost is that a restarted attached primary serves only with a majority of the controllers.
The first version also required the recorded system identifier, which stopped a shard after `pg_upgrade`. The stored shard name now decides there.

The same positions check that a failover promotes the standby with the most WAL.
The first version also compared a restarted primary with its standbys' positions. A standby has the end of the shutdown checkpoint, and the primary reports its start,
so a clean restart counted as a restore (`clean-restart-of-attached-primary-counts-as-restore`). Without a promotion, only the primary's own probed position counts.

A listed asynchronous standby that was ahead of the promoted one also counted (`asynchronous-standby-makes-failover-a-restore`). That was harmful: the shard stayed closed while any other shard was down, and lost its part of the lookup index.
Its position is now ignored if the primary's last probe shows it as asynchronous and `synchronous_standby_names` omits it. Any named standby still counts, because the primary can have received its acknowledgement just before the crash.
That is more than necessary if a commit waits for two standbys.

## Detection on managed shards

The agent of an only replica finds a new timeline, `restore_command` or `backup_label` before the start. With standbys, the election closes the shard if its winner has foreign WAL, or is the only copy and has no proven disk.
Closing it when any replica looks restored would stop a shard whose other replicas are intact.

File copies or snapshots of all replicas have none of those marks. Several replicas then stayed below the watermark and never elected a primary, and an only replica served at once.

| Option | Decision |
|---|---|
| Treat a changed disk ID on all replicas as a restore | A reboot changes it too |
| Compare the routers' heartbeat counters | Up to 2 s fresher, but a router can have restarted, and the shard would be open before one notices |
| Several replicas: elect below the watermark and close the shard, once all have voted with data | Built first, and wrong. If the old disks were mounted by mistake, the shard served stale rows, and the newest disks were rewound when they returned (`old-disks-of-all-replicas-replace-newest-disks`) |
| **The same, but only after `cluster acknowledge --old-disks`** | Chosen. Only the operator knows whether a newer disk exists. A power loss keeps the WAL of the watermark. An empty disk can be a missing mount, so it still blocks |
| An only replica: give it a watermark | Needs four probes a second from every controller, and a watermark cannot decrease when the copy continues its timeline |
| **An only replica: the leader's health probe stores its flush position, and the agent looks for it in `pg_wal` before each start** | Chosen. It adds no statement, and at most one etcd write a second for all such shards |

### Snapshots that are newer than the last probe

The options were compared by reading. Only the chosen one was built.

| Option | Verdict |
|---|---|
| Routers report the positions of their heartbeats | A heartbeat is up to 333 ms old. A running leader probes replicated shards every 250 ms and attached ones every 200 ms, so only an only replica, or a restart of the controllers, gains. No window closes |
| Routers learn the position or the ID of each commit | Exact while they run. Every write pays, and the shard must stay closed until each router has answered |
| Repair unless a managed replica has its recorded disk, or a clean shutdown's position was recorded | Exact, and free for writes. But each crash of an attached primary needs a repair, and loses its part of the lookup index |
| **Repair unless servers that are no copies have every acknowledged commit, and rebuild the index afterwards** | Chosen. Writes pay nothing, and no probe was added |
| Compare only the tags in that case | It misses lost lookup entries, which have no tag |

A managed shard's proof is the proven disk of the previous primary, or those of a quorum. An only replica now records its disk ID too.
An attached shard's proof is a promoted standby that kept running, or so many running standbys that one of them has each commit.
A standby counts once it has reached a position that the primary had after the standby's start, so one that was itself restored proves nothing.
Its WAL must end within the new primary's recovery. If it has reconnected before the leader asks, it must replay one further record instead, which a diverged standby cannot, except by a coincidence of record boundaries.
A clean shutdown is no proof: with the rebuild, it would save only the wait for the other shards.

An unproven restart is not a known loss. It must not permit the election of old disks, which only the operator may (`all_disks_old.txt`), so the group distinguishes the two.
Its reference tables are copied only if the tags differ, and from the shard that lacks the fewest parts, because after a reboot of the whole cluster no shard is known to be intact.
Owners and followers are repaired separately, so that an absent follower closes no owner.

The cost is availability: after a reboot of all hosts, no shard serves until all serving shards have a primary.

## Rebuilding lookup entries

Without a rebuild, each reboot would turn lookups into fan-outs until the next move. The leader stores the entries again while the shard serves.

| Option | Verdict |
|---|---|
| Send only the receipts | A unique index has none, and a router without the shard's secret stores none |
| Send only the rows' entries | The receipt of a deleted row would hide later rows with its value |
| Read chunks of heap blocks, as a move does | An update moves a row to a block that was already read, and fires no check |
| One snapshot for each table | Correct, but it holds back vacuum. Used only without a suitable B-tree |
| **Queue, receipts and rows, in chunks by the indexed value** | Chosen. A row changes its position in that order only by a write that the trigger checks |

It reads the primaries, for a quarter of the time, and a new leader starts it again. Reading standbys and storing its position are not built. Its duration on a large shard was not measured.

## Lost migrations

Each shard stores the ID of its last migration, so the repair compares it with the map and the shard's peers. A new layout starts with 0, so the map also records the last layout that committed one.
Repeating the migration automatically would need its statements, parameters and session state in the store, and its changes of rows would run on other data. So the shard stays closed, and the operator repeats it.
`cluster acknowledge` compares the definitions with those of a peer, and adds the triggers and grants that a router would have added. The leader then divides the values of new sequences, as after any direct DDL.

During a move, the first version left the repeated tables out of the publication and the shard's record of its schema. Every `verify`, `rollback` and `abort` then reported direct DDL, so the move could not end
(`migration-lost-during-move-blocks-its-end`). It also reopened a follower without the migration, and a rollback does not compare the layouts' schemas (`follower-reopens-without-lost-migration`).

A rollback then gave its ranges to that closed follower, once its definitions were equal, and no statement succeeded until `cluster acknowledge`. Each cut now waits until its followers are open (`rollback-cuts-to-closed-follower`).

## Partial transactions

Both shards of each pair already store the XOR of their common transactions' tags, so a difference is exact once nothing is prepared.
Only the tags since the last summary, about 16, have a transaction ID. Keeping all would make every commit on several shards leave a permanent row, so older losses are listed by pair only.

## Drills

Following only a server with its own quorum fixed `restarted-unlisted-standby-is-forgotten`, but blocked the failover of every shard with two servers.
Counting every surplus name of `synchronous_standby_names` would block those with a spare name. So a name counts if a standby ever had it, and a surplus name counts after 400 ms without a probe, until the listed standbys have caught up.
The first version forgot the gap at the next successful probe, and the drill took over while the restarted primary waited for its standby.
