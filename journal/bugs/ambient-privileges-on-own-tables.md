# Ordinary roles could read and write the tables of schema `pgrekey`

Found by an independent tester (a model).

**How it showed.** A member of `pg_write_all_data` inserted into `pgrekey.approved_script` and ran SQL as the superuser. A grantee of default privileges updated the fence.
A member of `pg_read_all_data` read parked rows that a policy hid from it.

**Cause.** The tables relied on having no grants. But they inherit their creator's default privileges, and the two predefined roles need no grant.

**Fix.** `postgres.ProtectionSQL` runs in every transaction that creates such a table, and in the upgrade. It revokes foreign grants on the schema, its relations and its private `SECURITY DEFINER` functions.
It gives each table a statement trigger that admits only the owner and `pgrekey_restricted`, and row-level security unless every role must read the table.

**Rejected.** Row-level security alone does not stop a writer with `BYPASSRLS`, and on the fence's tables it would fail every statement of a session with `row_security = off`.

**Cost.** One trigger call for each statement that writes such a table; not measured. A backup role that lacks `BYPASSRLS` or `pg_read_all_data` must exclude the schema.

**Still open.** Sequences have neither triggers nor policies, so a member of `pg_write_all_data` can call `setval` on pgrekey's. It can also lock the tables, as it can the application's.
A member of `pg_read_all_data` with `BYPASSRLS` can read every table. Any role that logs in to a shard can call [some of the functions](any-role-records-commit-tags.md) that routers call as that role.

**Tests:** `data-writer-runs-sql-as-superuser`, `default-table-privileges-expose-fence`, `parked-rows-bypass-row-security`, `TestProtection_*` in package `fence`.
