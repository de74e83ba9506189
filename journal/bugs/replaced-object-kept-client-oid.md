# A replaced type or table kept its OID

**Found by** an independent tester (a model).

**How it showed.** After a domain had been replaced by one over `numeric`, asyncpg stored 0 for 2500. After a table had been rebuilt, JDBC's `updateRow` overwrote another column.

**Cause.** A [client's OID](../decisions/stable-oids.md) was the hash of the name alone, and drivers cache a type's format and a table's column names by OID.

**Fix.** The hash of a domain, a range and their arrays includes the inner types. That of a table includes the version of the migration that gave it its name, which the map stores.

| Option for tables | Verdict |
|---|---|
| Hash the columns | Not built. `ADD COLUMN` would change the OID, and attached shards differ in their dropped columns |
| Each router counts the replacements that it sees | Not built. Routers would disagree |

**Not fixed.** A table that is replaced without a router, a view and a composite type keep their OID. So does a table on a router that lacks the migration's map.

**Cost.** One comparison for each acquired connection, and one more read of each shard's objects for each migration. Not measured.

**Tests:** `replaced-type-keeps-client-oid`, `jdbc-updates-wrong-column-of-replaced-table`.
