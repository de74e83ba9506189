# An old state made agents delete the serving shards

Found by an independent tester (a model).

**How it showed.** A controller stopped between `reshard start` and the creation of the new groups. After the move's retirement it was the only one left, and `--force-new-cluster` ran on it. Within a second the agents deleted every replica of the serving layout.

**Cause.** An agent took a used layout ID without a group for a deletion. That is also the state before the groups are created.

**Fix.** A group does not count as deleted while the map has its shard, or is known to be stale. A map drops a layout only after its groups have existed, or after an abort.

**Cost.** None.

**Tests:** `stale-controller-deletes-serving-shards`, `TestState_WasGroupDeleted`.
