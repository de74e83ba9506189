# New shards scanned reference tables for each changed row

Found by an independent tester (a model).

**How it showed.** During the copy, an update of 100 reference rows took 40 s. With millions of rows and steady writes, the move never left `preparing`.

**Cause.** A new shard gets every index after the backfill, but applies reference writes from the start. A key with an enum was also compared only as text.

**Fix.** It builds a temporary index on each reference table's primary key, and the catch-up also compares the key's built-in columns directly.

The primary key itself cannot come first: until the catch-up, a row can be in several chunks.
A second tester (a model) showed that a migration's index on a partitioned reference table adopted the temporary one (`reference-index-is-attached-to-migration-index`), so it has a redundant `INCLUDE` column.

**Cost.** One more index build for each reference table on each new shard. Not measured.

**Tests:** `reference-update-scans-table-during-copy`, `large-reference-table-keeps-move-preparing`.
