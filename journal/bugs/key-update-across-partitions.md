# A key update across partitions failed between cuts

Found by an independent tester (a model).

**How it showed.** An `UPDATE` that changed both the new key and the partition failed at every attempt while the cutover was partial.

**Cause.** PostgreSQL fires the row trigger for it as an `INSERT`, for which an unowned range means a stale map and not a row to move.

**Fix.** If the statement assigns a key and the attempt's own map gives the range to another shard, the router treats the refusal as that of a misplaced row. It has no cost.

**Tests:** `partitioned-key-update-fails-between-cuts`, `cross-partition-key-update-times-out`.
