# Writes and logins waited for the lock of an unused table

**Found by** an independent tester, a model.

**Symptom.** An insert into a parent waited for `VACUUM FULL` of a child with a policy. A restarted router refused every login while a view's table was locked on all shards.

**Cause.** The comparison of digests and the router's read of the definitions deparsed views, policies, conditions and defaults, which takes `ACCESS SHARE`.

**Fix.** Both use the [recorded SQL](../decisions/recorded-sql.md), which a shard validates from its catalogs alone. An expression without columns is deparsed without its table.

**Tests:** `write-waits-for-lock-on-unused-table`, `new-router-refuses-logins-during-table-lock`.
