# New shards lacked row-level security during the copy

Found by an independent tester (a model).

**How it showed.** A role that a policy limits to one tenant logged in to a new shard during the copy, and read all tenants.

**Cause.** `pg_dump` has grants in its pre-data section, but `ENABLE ROW LEVEL SECURITY` in the post-data section, which runs after the backfill.

**Fix.** That statement runs in the transaction that creates the tables. The policies still follow the backfill, so until then such a role sees no row.
The upgrade runs the statement on a new shard that has it pending.

**Cost.** None; the copy's role bypasses the policies.

**Tests:** `new-shards-lack-row-security-during-copy`.
