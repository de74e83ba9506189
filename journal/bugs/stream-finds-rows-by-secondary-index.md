# The stream read a whole tenant for each updated row

Found by an independent tester (a model).

**How it showed.** With an ordinary index on `(tenant_id, customer_id)`, the stream applied about 200 updates a second for a tenant of 20,000 rows, and cuts waited for it.

**Cause.** The row's condition had both shard keys as indexable terms, and the generic plan chose that index, which is also estimated at one row.

**Fix.** Only the terms of the primary key can use an index.

The check of a deferrable constraint used a prefix of the primary key in the same way. It was first blamed on the statistics of an empty table, but 50,000 small tenants give the same plan, so `ANALYZE` is no fix.
The check now asks for the order of the constraint's last column, with sorting disabled. Another index can still win if its prefix includes that column, or with `NULLS NOT DISTINCT` or an extension's type.
A row comparison would order all columns, but before version 18 its upper bound ends the scan only by the first.

**Cost.** Negligible by reasoning; not measured.

**Tests:** `stream-finds-rows-by-secondary-index`, `deferrable-constraint-stalls-stream`.
