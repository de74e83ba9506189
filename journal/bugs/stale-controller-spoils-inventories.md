# A stale controller made the hosts forget a shard's first primary

Found by an independent tester (a model).

**How it showed.** The cluster continued from a controller that had stopped during the provisioning of a move. The `cluster restore` that followed
failed, and the serving shard's agent reported "data of another cluster".

**Cause.** Each agent replaced its record of the group with the stale store's version, which had no primary yet. The restore took that version.

**Fix.** A record with a published primary is never replaced by one without. A merely older term is still recorded: such a store can continue
legitimately, and a restore detects later promotions by the history files.

**Limit.** Records that release 0.3.0 has already replaced are not repaired.

**Test:** `stale-controller-spoils-inventories-for-restore`.
