# A shard stayed closed after a restore from an archive that lacked the end of a move

Found by an independent tester (a model).

**How it showed.** A managed shard lost its disks within `archive_timeout` of `abort`. After the restore it served no statement. After `retire` it served, but blocked the next move.

**Cause.** The restored fence had the ranges of the move. The leader repeated the end of a move only on attached shards.

**Fix.** `repairLostCuts` also checks restored managed shards outside a move. A restore of a single replica starts no new term, so that check is periodic.

**Cost.** One connection every 5 s to each restored shard with one replica, outside a move and after the first one.

**Tests:** `restore-loses-end-of-move`, `second-restore-loses-end-of-move`.
