# The stream read a whole tenant for each updated row

Found by an independent tester (a model).

**How it showed.** With an ordinary index on `(tenant_id, customer_id)`, the stream applied about 200 updates a second for a tenant of 20,000 rows, and cuts waited for it.

**Cause.** The row's condition had both shard keys as indexable terms, and the generic plan chose that index, which is also estimated at one row.

**Fix.** Only the terms of the primary key can use an index.

**Not fixed:** on a table that was empty at the start of the move, the check of a deferrable constraint can still use a prefix of another index (`deferrable-constraint-stalls-stream`).

**Cost.** Negligible by reasoning; not measured.

**Tests:** `stream-finds-rows-by-secondary-index`.
