# `pg_dump` combined the schema from before a migration with the rows from after it

Found by an independent tester (a model).

**How it showed.** `pg_dump` started while a migration moved rows to a new table, and waited for its lock. It then succeeded without those rows.

**Cause.** The router reads the catalogs in a snapshot of one shard, and takes the rows' snapshot of all shards later. The dump's table locks keep out only the migrations that start after them.

**Fix.** The router reads the schema version before the first snapshot, and on every shard after the second. If one is higher, the dump fails with `40001`.

**Rejected.** Taking the rows' snapshot first. A dump of only the schema would then hold connections to all shards, and fail if one is absent.

**Cost.** One query on each shard. A dump fails if any migration commits while it reads the catalogs, also one that changes no dumped table.

**Test:** `tools/pg-dump-beside-migration-loses-rows`.
