# Controllers and managed targets that were lost together stranded the sources

Found by an independent tester (a model).

**How it showed.** `cluster attach` refused to restore the map without the targets, and `cluster detach` had no map.

**Cause.** A restore required every shard of the move, also those that own nothing.

**Fix.** If only managed targets are missing, every agent answers, and no old shard has closed a range, the map is restored with the move in `aborting`. The old shards then have every acknowledged write.

If a range had moved, the restore is still refused: its last acknowledged writes can be on the lost shard alone.

**Cost.** None.

**Test:** `lost-targets-and-controllers-strand-attached-source`.
