# The digest took `INCLUDE` columns for key columns

**Found by** an independent tester, a model.

**Symptom.** Right after direct DDL had added `UNIQUE (id) INCLUDE (customer_id)`, two shards stored one `id`.

**Cause.** `pg_index.indkey` also lists the included columns, so the index looked like the primary key `(customer_id, id)`.

**Fix.** The digest has only the first `indnkeyatts` columns, as the router's definitions do. It costs nothing.

**Test:** `digest-takes-include-columns-for-key-columns`.
