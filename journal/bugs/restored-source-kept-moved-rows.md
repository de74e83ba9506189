# A restored source of a partial move served the moved rows again

Found by an independent tester (a model).

**How it showed.** A source of `--add-shards` was restored after `retire`, from a backup of the phase `streaming`. Statements on several shards returned 1,475 rows for 1,000 keys.

**Cause.** `repeatLostPurge` took a fence without a closed range for one whose rows were deleted. A fence from before the first cut has none either.

**Fix.** The deletion is skipped only if the fence also serves none of the ranges that have moved.

**Not fixed.** A backup from before the move has no range fence, so nothing repeats the end of that move. It stays a known issue.

**Cost.** One query on each source at the end of a partial move.

**Test:** `restores/restored-source-of-partial-move-serves-moved-rows`.
