# An attached shard lost the lookup entries of other shards' rows

Found by an independent tester (a model).

**How it showed.** An attached shard was restored without its last WAL segment. Reads by a lookup column then missed rows of an intact shard for good.
An asynchronous failover did the same.

**Cause.** Only the agent of a managed replica set `Group.IsRestored` ([the first fix](bug-restored-shard-lacks-lookup-entries.md)).

**Fix.** Whatever records a new primary (the leader, `cluster attach`, a restore of the map) sets it in the same write, unless the failover is synchronous:

- The server was a standby since its start, which `pg_last_wal_receive_lsn()` shows. An archive recovery leaves that NULL.
- The shard has no waiver, or all its listed standbys are synchronous.
- If `cluster attach` records it, the server commits through standbys and is not that of a drill.

The shards' copy of the map has the flag, and a repeated `cluster attach` keeps it.

**Rejected.** Comparing the fork point with the last probed position: it misses the commits since that probe.

**Limits.** Not detected: a backup that starts without a new timeline, and, on a synchronous shard, one that is recovered with `standby.signal` and
`primary_conninfo` and is then promoted, which looks like a restarted standby.

**Cost.** Lookups of that shard's entries run on every shard until the next move, also after an asynchronous switchover that lost nothing,
and if a promoted server restarts before a controller has seen it. Not measured.

**Tests:** `restored-attached-shard-hides-rows-of-intact-shard`, `asynchronous-failover-hides-rows-of-intact-shard`, which also checks that a synchronous failover keeps the index.
