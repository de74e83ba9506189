# Prepared statements kept old schemas

**Found by** an independent tester, a model.

**Symptom.** With 400 tables, a router grew by 7 MiB with each migration, under a budget of 64 MiB.

**Cause.** A prepared statement's plan, and the ledger that charges it, kept the tables, definitions and plan cache of their time.

**Fix.** After a change of the schema, the statements of sessions outside a transaction keep only their text, also if the session stays idle. `Bind` and `Describe` plan them again, so an error of the new plan is reported there, as by PostgreSQL.
The ledger has weak pointers. A request outside a transaction pays two uncontended locks of a mutex.

**Test:** `prepared-statements-keep-old-schemas`.
