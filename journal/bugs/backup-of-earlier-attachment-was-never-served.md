# A backup of an earlier attachment could neither serve nor be detached

Found by an independent tester (a model), in the fix that gave [each shard an identity](attached-address-reaches-server-outside-map.md).

**How it showed.** After `cluster detach` and `cluster attach`, a shard was restored from an older backup. Every connection was refused as one to another cluster, also that of `cluster detach`.

**Cause.** Each attachment has a new cluster ID and new shard names, and the map had no record of the earlier IDs.

**Fix.** The map keeps `FormerClusterIDs`. A server with one of them is not served, because the key function can have changed, and the error names `detach` and `attach`. A detached map accepts it if it has the recorded system identifier.

**Rejected.** Letting the detachment accept any identity with that system identifier: servers from one image share it, so it could remove another cluster's fence.

**What remains.** A backup of an earlier format has no cluster ID, and is refused for its shard name. `detach` asks to be repeated if the leader records the server's restart while it runs.

**Cost.** One ID in the map for each repeated attachment. Nothing for a point read or a write.

**Tests:** `backup-of-earlier-attachment-is-never-served` and `TestMap_CheckShardIdentity_AcceptsEarlierAttachmentOnlyForDetachment`.
