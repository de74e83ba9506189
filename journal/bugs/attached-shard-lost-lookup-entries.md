# An attached shard lost the lookup entries of other shards' rows

Found by an independent tester (a model).

**How it showed.** An attached shard was restored without its last WAL segment. Reads by a lookup column then missed rows of an intact shard for good.
An asynchronous failover did the same.

**Cause.** Only the agent of a managed replica set `Group.IsRestored` ([the first fix](restored-shard-lacks-lookup-entries.md)).

**Fix.** Whatever records a new primary (the leader, `cluster attach`, a restore of the map) sets it in the same write, unless the failover is synchronous:

- The server was a standby since its start, which `pg_last_wal_receive_lsn()` shows. An archive recovery leaves that NULL.
- The shard has no waiver, or all its listed standbys are synchronous.
- If `cluster attach` records it, the server commits through standbys and is not that of a drill.

The shards' copy of the map has the flag, and a repeated `cluster attach` keeps it.

**Rejected.** Comparing the fork point with the last probed position: it misses the commits since that probe.

The leader also sets it when the primary's flush position falls between two probes, as after a backup that starts without a new timeline.

**Not fixed.** Such a backup stays undetected if the leader has probed no later position than it starts with, as after a change of the leader.
So does, on a synchronous shard, one that is recovered with `standby.signal` and `primary_conninfo` and is then promoted, which looks like a restarted standby
(`promoted-backup-hides-rows-of-intact-shard`, an expected failure). A comparison of its fork point with the standbys' last flush position was not built:
that position can be inside a record, so an ordinary failover would sometimes lose the index too.

**Cost.** Lookups of that shard's entries run on every shard until the next move, also after an asynchronous switchover that lost nothing,
and if a promoted server restarts before a controller has seen it. Not measured.

**Tests:** `backup-without-new-timeline-hides-rows-of-intact-shard`, `restored-attached-shard-hides-rows-of-intact-shard`, `asynchronous-failover-hides-rows-of-intact-shard`, which also checks that a synchronous failover keeps the index.

[The repair of restored shards](../decisions/restore-repair.md) later closed the cases under "Not fixed".
