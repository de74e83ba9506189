# A migration failed with 42P01 at its start

**How it showed.** Once, in an audit, a migration got `relation "pgrekey.recorded_schema" does not exist` after a new shard's primary was killed.

**Cause,** from reading; the audit's logs were not available. Only the end of a move drops that table, and only the migration's record in the map delays that end.
An abort, a rollback or a lost liveness lock removes the record. The migration did not notice that while it waited for a cut or read the shards under its earlier map.

**Fix.** No DDL has run at that point. So a migration that has lost its record, or a connection to a shard, begins again under the newest map.

**Test:** `TestMigration_BeginsAgainAfterTheEndOfAMove`.
