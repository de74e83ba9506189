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

## Detection on managed shards

The agent of an only replica finds a new timeline, `restore_command` or `backup_label` before the start. With standbys, the election closes the shard if its winner has foreign WAL, or is the only copy and has no proven disk.
Closing it when any replica looks restored would stop a shard whose other replicas are intact.

## Partial transactions

Both shards of each pair already store the XOR of their common transactions' tags, so a difference is exact once nothing is prepared.
Only the tags since the last summary, about 16, have a transaction ID. Keeping all would make every commit on several shards leave a permanent row, so older losses are listed by pair only.

## Drills

Following only a server with its own quorum fixed `restarted-unlisted-standby-is-forgotten`, but blocked the failover of every shard with two servers.
Counting every surplus name of `synchronous_standby_names` would block those with a spare name. So a name counts if a standby ever had it, and a surplus name counts after 400 ms without a probe, until the listed standbys have caught up.
The first version forgot the gap at the next successful probe, and the drill took over while the restarted primary waited for its standby.

## Not built

The lookup index is not rebuilt, and a migration that the restore lost is not repeated.
