# A direct rewrite during a cut was lost

Found by an independent tester (a model).

**How it showed.** `ALTER COLUMN ... TYPE ... USING` ran directly on an old shard after the cut's check of the catalogs. Routers returned the new values, and after the cut the former ones.

**Cause.** A rewrite leaves no rows in the log, and the catalogs were read only before the freeze.

**Fix.** The cut reads a hash of its owners' `pg_class` rows before those checks, and again after it has closed their ranges. A difference, or uncommitted DDL, aborts it, and the next attempt verifies again.
No router can see the effect of DDL that begins later. Rollbacks have the same guard. The full catalog version was not used, because it reads 15 catalogs while writes are held.

**Cost.** Two catalog queries on each owner within the write pause: at best 0.6 ms with 10 tables, and 1.3 ms with 510.

**Test:** `direct-rewrite-after-check-of-cut-is-lost`.
