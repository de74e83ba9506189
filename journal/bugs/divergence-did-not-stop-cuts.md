# Evidence of divergence stopped no cut, and `resync` deleted the last copy of a row

Found by an independent tester (a model).

**How it showed.** After a follower had lost a row, the next `cutover` did not verify, and served that layout. `verify` then recommended `resync`, which deleted the only remaining copy, and `retire` passed.

**Cause.** The applier discarded a change to a range that it owned, and a delete that matched no row of a keyless table, and told nobody. `resync` assumed that the owner is always right.

**Fix.**

- The applier records the ranges of such changes in `pgrekey.divergent_range`, in the same transaction. After its probe, each cut moves them to the map: a cutover then verifies everything again, and a rollback those ranges.
- A failed verification records the ranges whose follower has a row, or a version of one, that its owner lacks. If such a range has ever moved, `resync` lists the rows and needs `--discard-follower-rows`.
  A range that has never moved needs no flag, because the old layout took every write. A table without a key, and a table with more than 16 differences, count as unproven.

**Rejected.**

- The applier updates the map itself. A stream would then depend on the controllers, and steady direct writes would restart a verification forever instead of failing it.
- A verification after every rollback. With the cause of the lost rows gone, it would only cost time.
- Counting updates and deletes that match nothing in tables with a key. Resumed copies and repeated batches produce those.

A `resync` during a running verification was suspected to leave `is_verified` true. It does not: the source records its recopy in the map before a destination deletes a row, which ends any verification.

**Not fixed.** The automatic recopy after a lost slot, and `abort --skip-verification`, replace follower rows without that flag. Stopping them would block the stream or the abort.

**Cost.** One more query on each shard of a cut, before its freeze. Not measured.

**Tests.** `TestDivergence_*` and `TestResync_KeepsTheLastCopyOfARowUntilConfirmed`.
