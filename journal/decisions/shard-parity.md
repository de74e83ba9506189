# Making new shards behave like old ones

## Problem

Moves passed `plan`, `verify` and `retire` although the new shards lacked a role's time zone, `ALTER ROLE ALL`, custom settings of
`postgresql.conf`, and any change to roles, function grants, view options or publications during the move. Each shard was compared only with its
own earlier digests, and those covered tables, functions and types.

## Options

| Option | Outcome |
|---|---|
| Record everything on each shard, and refuse any change | Not built. It cannot see what the copy lost, and forbids a password rotation during a move of days. |
| Compare `pg_dump` output, or deparsed SQL, between layouts | Not built. Deparsing depends on the version and is no fixed point of a dump, and a false difference has no remedy. |
| Copy role changes continuously | Not built. It needs a superuser, and a rule for changes on both layouts. |
| Compare live what a dump preserves, and record the deparsed rest | Chosen. A change on every shard is accepted. The live part needs no record, so a running move of 0.1.0 gets it too. |

`drift/catalogs.go` classifies each column of each catalog, and a test fails for any other. It passed on 15, 16, 17 and 18.

- Old shards may differ in tuning, comments and password salts, because a tuned hot shard is ordinary. A new shard needs the value of one of them.
- On attached servers only the roles that reach the application's objects count. Others belong to monitoring or to other databases.
- A difference does not say which side changed. A new shard therefore records its last agreed state, and only leaving it delays a rollback.
- A difference fails the command but keeps `verified`: a password must not cost a scan of 40 TB.

## Cost

`go test ./internal/drift -bench .`, 3 iterations, on a machine with a load of about 90 on 32 cores. Each table has two indexes, a sequence and a function.

| Tables | Before each cut, outside the write pause | Once for each command, and after a catalog change |
|---|---|---|
| 10 | 5 to 11 ms | 54 ms |
| 1,000 | 19 ms | 0.5 s |
| 4,000 | 60 ms | 1.9 s |

## Custom settings

PostgreSQL lists a setting such as `app.region` only in `pg_file_settings`, which needs a grant. Requiring it would refuse every existing attachment.
Without it, the plan probes the names that extensions define, that the schema's code or `pg_db_role_setting` has, and that routers have sampled.
One hit suggests more, so the plan then asks for the grant. A server whose only custom settings are read by unsampled statements is still missed.

## Materialized views

No statement inserts into one, so it can only be refreshed. Routers refuse to read one, so its rows matter only if a function, policy or rule does.
Those are compared by checksum, and refused at the plan if they come from sharded tables.

## Wrong guesses

- The stamp that validates a cached description was a sum over `xmin`. Two different deletions of rows from one transaction gave the same sum,
  which a test in random order found. It now includes `ctid` and the catalog.
- `session_replication_role = replica` in all sessions also disabled the cascades of `reshard conflicts` deletions. Only the administrator's sessions have it.
- Grants on an attached target's database were first only compared, which refused an existing test's ordinary move. They are now copied where the administrator may.
