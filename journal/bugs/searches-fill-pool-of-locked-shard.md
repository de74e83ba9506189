# One client's searches filled the pool of a shard with a locked table

Found by an independent tester (a model), before any release.

**How it showed.** One client updated rows of other shards by the old key. Up to 36 backends of the locked shard waited, and statements on its other tables queued behind them.

**Cause.** A [search](../decisions/location-hints.md) returns at its first hit. Nothing limited the queries that it left running, each for 5 s.

**Fix.** A router runs at most eight searches on a shard, and omits that shard from further ones.

**Cost.** A row on an omitted shard takes the ordinary route, also if the shard is only busy. Not measured.

**Test:** `searches-fill-pool-of-locked-shard`.
