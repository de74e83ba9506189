# A migration reused a prepared statement from before its own DDL

Found by two independent testers (models).

**How it showed.** After `ALTER COLUMN ... TYPE timestamp`, a read in the same transaction still converted its literal to a date, and missed its row. After `ADD COLUMN`, `SELECT *` got `40001` in every retry.

**Cause.** A pooled connection caches statements by the committed schema version, which stays the same within a migration. PostgreSQL keeps the parameter and result types of the first `Parse`.

**Fix.** No statement of a migration uses that cache.

**Cost.** A migration's statements are parsed and planned at each execution. Other transactions are unchanged.

**Tests:** `migrations/changed-column-type-keeps-parameter-type`, `migrations/point-read-fails-after-add-column-in-transaction`.
