# An attached shard's address reached a server outside the map

Found by an independent tester (a model), in the fix of [the swapped addresses](attached-address-reaches-other-shard.md).

**How it showed.** A retired server, or another cluster's shard of the same name, got the address of a serving shard. Routers returned its rows, and stored acknowledged writes there.

**Cause.** A connection refused only the name of another shard of the map. The next copy of the map then renamed the server, and the leader took its other system identifier for a `pg_upgrade`.
No cluster had an identity, and the health probe, the spare slots and the schema copy checked nothing on attached servers.

**Fix.** The map has a random `ClusterID`. The transaction that creates the fence stores it with the shard's name in `pgrekey.shard_identity`, and every connection for a shard requires both.
The leader records no new primary without them. A database without that table is accepted only with the recorded system identifier, and only if it has an earlier format or needs no fence: a new shard before its preparation, or a retired or detached one.
The upgrade derives the ID from the first attached shard's system identifier and addresses, so that a deposed leader's attempt stores the same one.

**Rejected.** Accepting a name outside the map only for a new shard: it leaves the other cluster. The system identifier in the copy of the map: servers from one image share it.

**What remains.** A copy of the shard's own database has its identity. The leader treats it as a restore.

**Cost.** Two queries for each new connection to an attached server, as before. Nothing for a point read or a write.

**Tests:** `retired-server-at-address-of-new-shard-serves-old-rows` and `shard-of-other-cluster-at-same-address-is-served`, which pass by an error, and `TestMap_CheckShardIdentity`.
