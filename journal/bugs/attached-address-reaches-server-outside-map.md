# A server outside the map is served at an attached shard's address

Found by an independent tester (a model). **Open.** It is a remainder of [an earlier bug](attached-address-reaches-other-shard.md).

**How it shows.** After `retire`, the retired server and the new one exchange addresses. The router returns the old total, and acknowledges an insert that is gone once the addresses are corrected (4 of 4 runs if pgrekey restarts too).
The same happens with another cluster's `shard1_000` that accepts the credentials (5 of 5).

**Cause, by reading.** `Map.CheckShardName` accepts a name outside the map, `mapcopy.WriteCopy` then renames the server, and `continuesShard` takes its other system identifier for a `pg_upgrade`. Nothing compares an identity of the cluster.

**Untried fix.** Accept a name outside the map only for a target that is being provisioned, and store the cluster's identity beside the name.

**Tests:** `retired-server-at-address-of-new-shard-serves-old-rows` and `shard-of-other-cluster-at-same-address-is-served`, both expected failures.
