# A replaced standby blocked every later failover

Found by an independent tester (a model). No release has it.

**How it showed.** After the only standby of an attached shard was replaced, or had reconnected from another address, the routers followed no promotion until `cluster attach`.

**Cause.** The primary briefly had two synchronous walsenders, and `UnlistedStandbyCount` never decreased.

**Fix.** The leader lowers it once every listed standby has flushed the WAL up to a position that follows the end of the surplus. A former walsender is [recognized by its `reply_time`](drill-beside-standby-of-same-name.md).

**Cost.** A failover before that decrease still needs `cluster attach`. The count stays while a listed standby is down. An unlisted standby that reconnects is unknown until a leader probes the primary again.

**Test:** `replaced-standby-blocks-later-failover`.
