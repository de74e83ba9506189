# A migration left a generated key with duplicates

Found by an independent tester (a model).

**How it showed.** After `ADD PRIMARY KEY` on a loaded table, shards generated ids that others had. `ALTER COLUMN TYPE ... USING` stored duplicates.

**Cause.** The migration did not advance the sequence past the stored values, and took an existing index as proof for rewritten rows.

**Fix.** It compares a rewritten key like a new one, and skips the stored values of both, and those of an attached partition, as it skips supplied ones.
It also skips them if the column gets another sequence, and after `RESTART`. For that read, the owner lifts forced row-level security in a savepoint that is rolled back.

**A wrong first version** took a `USING` of any column for a rewrite of the key. That refused such a migration under forced row-level security, and with a stored value near the sequence's maximum. Only the key's own columns count now.

**Restarts were first recognized by name,** so a rename in the same transaction hid one (`restart-then-rename-repeats-generated-keys`). The migration now compares the sequences' file nodes around the statement.

**Cost.** One more scan of the table under the migration's lock, and the comparison for a rewritten key, which forced row-level security refuses. A change between integer types has neither. Not measured.

**Tests:** `added-primary-key-gets-generated-duplicates`, `retyped-column-fails-under-forced-row-security`, `widened-key-with-sentinel-refuses-migration`, `attach-partition-fails-under-forced-row-security`, `replaced-sequence-duplicates-generated-key`, `TestMigration_SkipsStoredValuesAfterRestart`, `TestMigration_SkipsStoredValuesUnderForcedRowSecurity`, `TestMigration_ChecksRewrittenAndAddedKeys`.
