# An absent index shard blocked requests of other shards

Found by an independent tester (a model). Inserts waited for a new shard that owned no range.

**Cause.** The leader only pinged such a shard, so a lost quorum started no outage. And a request that was already waiting for it never learned of the outage.

**Fix.** The probe always commits. When the map says that a shard's entries are queued, a router closes its connections to that shard once, as after a failover, and the requests are repeated.

**Cost.** Between the cuts, one commit each second on each new shard without a range. None for statements.

**Test:** `cuts/index-shard-without-quorum-blocks-writes`, `cuts/silent-index-shard-blocks-started-requests`.
