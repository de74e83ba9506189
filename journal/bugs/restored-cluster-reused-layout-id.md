# A restored cluster reused the WAL file names of an abandoned move

Found by an independent tester (a model).

**How it showed.** After a restore to a point before a move, the next move's shards could not archive, or their restore points could not be recovered.

**Cause.** The restored map had the earlier `LastLayoutID`, and a shard's name determines its timelines.

**Fix.** `cluster restore --from` asks the restore command for the first history file of each later layout, until eight in a row are absent. The agents report the highest ID, and the restored map continues after it.

**Rejected.** The repository's base backups: a move can archive without one. A fixed increment: a second restore to one point would repeat it.

**What remains.** A recovery with other tools leaves no such record.

**Cost.** At least eight calls of the restore command on each host.

**Tests:** `move-after-restore-cannot-archive`, `restore-point-after-repeated-move-is-unrecoverable`.
