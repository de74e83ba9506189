# A migration left a generated key with duplicates

Found by an independent tester (a model).

**How it showed.** After `ADD PRIMARY KEY` on a loaded table, shards generated ids that others had. `ALTER COLUMN TYPE ... USING` stored duplicates.

**Cause.** The migration did not advance the sequence past the stored values, and took an existing index as proof for rewritten rows.

**Fix.** It compares a rewritten key like a new one, and skips the stored values of both, and those of an attached partition, as it skips supplied ones.

**Cost.** One more scan of the table under the migration's lock, and the comparison for a rewritten key, which forced row-level security refuses. A change between integer types has neither. Not measured.

**Tests:** `added-primary-key-gets-generated-duplicates`, `TestMigration_ChecksRewrittenAndAddedKeys`.
