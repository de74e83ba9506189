# A failed `BEGIN` opened a transaction block

The finder was not recorded.

**How it showed.** After `SELECT 1; BEGIN ISOLATION LEVEL SERIALIZABLE` had failed with `25001`, the session stayed in a failed transaction. PostgreSQL's is idle.

**Cause.** The router marked the transaction as explicit before it checked the modes.

**Fix.** A failed `BEGIN` restores that mark. It has no cost.

**Test:** the last request of `TestRun_CommandsOnPortalsMatchOneServer`.
