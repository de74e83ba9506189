# Names and values in a dump were read as syntax

Found by an independent tester (a model). A role's setting that contained ` GRANTED BY ` ran as SQL of the superuser on every new shard, and such a comment blocked the move.
A role named `x; Owner: pgrekey_admin` got its code run by the superuser. A newline in a schema's name, or `=` in the database's, blocked the move.

**Cause:** one regular expression edited the whole role script, also inside strings. Owners and schemas came from `pg_dump`'s header comments, which quote nothing.
`pg_dumpall` took the database's name for a connection string.

**Fix:** roles are a list of statements, and only a whole `GRANT` loses its grantor. A header is matched against the source's schemas and roles, and the dump fails,
naming the entry, unless exactly one pair fits. The database's name is quoted in a connection string.

Generating the roles from the catalogs would have repeated `pg_dumpall` for four major versions, so its statements are kept.

**Cost:** one more connection and query for each dump. Not measured.

**Tests:** `role-setting-text-runs-as-superuser`, `role-comment-blocks-move`, `owner-name-runs-code-as-superuser`, `newline-in-schema-name-blocks-move`,
`equals-sign-in-database-name-blocks-move` and `TestCreateTables_ReproducesTheObjectsOfOrdinaryRoles`.
