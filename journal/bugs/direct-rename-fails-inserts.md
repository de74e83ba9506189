# A direct rename of a generated key failed every insert

Found by an independent tester (a model).

**How it showed.** After `RENAME COLUMN` on each attached shard, every `INSERT` failed with `42703`.

**Cause.** The row trigger named the column in its test for a sentinel, for every row.

**Fix.** Only routed inserts run that test, and it tolerates a renamed, dropped or retyped column. Until the next migration, a value that is supplied
by position is refused with the remedy, and one under the new name is not searched. A `WHEN` clause would follow the rename, but would block `DROP COLUMN`.

**Cost.** A subtransaction without an ID for each routed row with an integer generated key, and for each reported row. Not measured.

**Tests:** `direct-column-rename-fails-all-inserts`, `TestMigration_FollowsDirectRenameOfGeneratedKey`.
