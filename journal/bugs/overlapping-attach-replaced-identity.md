# Two overlapping attachments made every shard unreachable

Found by an independent tester (a model), in the fix that gave [each shard an identity](attached-address-reaches-server-outside-map.md).

**How it showed.** `cluster attach` was repeated while the first command still scanned the keys. Every connection, also that of `cluster detach`, was then refused for the identity of another cluster.

**Cause.** Nothing excluded a second run. The slower one stored its own cluster ID and a higher epoch on the shards before it found that the other had stored the map.

**Fix.** A run holds a session-level advisory lock on each primary, and fails if another has one. Before it installs the fences, and before it stores the map, it checks that those sessions are alive and that no other run has stored a map.

**Rejected.** A cluster ID that both runs derive: it leaves the epoch, and the two can name different key functions.

**What remains.** A run whose lock session ends between its first check and its installation can still overwrite the identity, if another run completes in that interval.

**Cost.** One more connection to each primary during the attachment. Nothing for a point read or a write.

**Test:** `overlapping-attach-replaces-identity`.
