# A restore of the map hid the restore of an attached shard

Found by an independent tester (a model). The controllers lost their disks, and an attached shard was restored from a base backup. Lookups then missed 10 of 20 rows of the intact shard, without an error.

**Cause.** The restored group had no incarnation, which means that no start of the primary has to be checked. Only a higher timeline closed the shard.

**Fix.** The shards' copies of the map have each primary's checked incarnation, and the restored group gets it. The leader then handles any other start as an unproven restart. A copy without one closes the shard for a repair at once.
Always closing the shards needs no new field, but would stop routers that can keep serving.

**Cost.** The copies are written again after each restart of an attached primary. Statements pay nothing.

**Test:** `map-restore-hides-restore-of-attached-shard`.
