# The rights of an owner's code

## Problem

Every session that pgrekey opened on a managed shard was a superuser's, and new clusters make the application the owner of its tables.
A `CHECK` constraint was enough to become a superuser at the next `reshard plan`, which evaluates it.

The first guess was that only writes run an owner's code. The planner folds immutable functions with constant arguments in index expressions, so **any query** does.
Loading a partition key does the same, so `CREATE TRIGGER` on a partitioned table does. Parsing `DEFAULT '{1}'::amount[]` checks the domain, so restoring a dump does.

| Session or statement | Runs | Now |
|---|---|---|
| Loader, tail, workers, parking, reference rows | Constraints, domains, indexes, generated columns, `ALWAYS` triggers and rules | Restricted login |
| Backfill snapshots, row fetches, verification, tenant search, `conflicts list` | Planning, casts, index expressions | Restricted login |
| `conflicts resolve` | All triggers | Restricted login |
| Preflight's expression check, samples and reference digests; `max()` for sequences | The expressions themselves, planning | Restricted login. Only the WAL and extensions' tables are read as the administrator. |
| Restoring the schema; indexes, foreign keys, triggers, policies | Parsing, folding, validation queries | Restricted operation |
| A lookup index's triggers and first scan | Partition keys, planning | Restricted operation |
| `REPLICA IDENTITY USING INDEX`; `ADD COLUMN` on a parked table | A replaced index's expression; a domain | Restricted operation |
| `check_follower_rows_*`, `evict_row_*` | Index expressions, domains, `ALWAYS` triggers | Owned by the restricted role |
| `run_approved_script` | A second call in the transaction, after a name was given to a partitioned table | A script runs once |
| The fence's row triggers | The partition key of a table that replaced an ordinary one | Counts as a dropped table |
| The schema file's `SECURITY DEFINER` functions, and its tables with row-level security | The application's triggers; validation of a foreign key | Owned by `pgrekey_owner` |
| `VACUUM`, `ANALYZE`, the identity index | Index expressions | Unchanged: PostgreSQL switches to the owner |
| The walsender, `pg_dump`, digests, `ALTER SEQUENCE`, lookup flushes, cuts, the other definer functions | Only catalogs, output functions and pgrekey's tables | Unchanged |
| The schema file, and the deletion of misplaced rows after it | The operator's own code | Unchanged |

## Options

| Option | Result |
|---|---|
| `SET ROLE` or `SET SESSION AUTHORIZATION` | The code can reset both. |
| `SECURITY DEFINER` wrappers in a superuser's session | No `COPY FROM STDIN`. The code can leave a temporary view, a held cursor or a `search_path` for the superuser. |
| One session for each owner | Isolates owners from each other, but a watermark must commit together with the rows of all tables. |
| A login with `pg_read_all_data` and `pg_write_all_data` | Needs no grants, but reads `pg_authid` and writes `approved_script`. |
| The login of attached shards for everything | It owns the fence, can replicate, and cannot own a superuser's tables. |
| **A login with the owners' memberships, and single grants for the rest** | Chosen for queries and writes. It adds no statement to the data path. |
| That login for DDL too | A schema must be created in one transaction, and its extensions need a superuser. |
| Restoring with empty function bodies | A constraint can call `query_to_xml` or `pg_read_file` directly. |
| **DDL inside `REFRESH MATERIALIZED VIEW`** | Chosen. It is PostgreSQL's own security-restricted operation, inside the administrator's transaction. |

Attached shards keep their one login. It is no superuser, and a second one would be more setup for every user.

## Cost

PostgreSQL 18 on a shared, overloaded machine.

| | Superuser | Restricted |
|---|---|---|
| Backend CPU of a pipelined `UPDATE` by key: median (10th to 90th percentile) of 200 alternating batches of 2,000 | 13.2 µs (9.7 to 15.1) | 13.4 µs (10.5 to 15.4) |
| Leader's CPU for an index on 1.5 million rows, 3 runs | 486 to 526 ms | 482 to 524 ms |
| Creating 500 tables with a sequence each, 1 run | 0.54 s | 0.74 s |

One restricted operation takes 3 to 5 ms. With one for each object, those 500 tables took 7.9 s, so consecutive objects of one owner and schema now share one.
An applier has one more connection, for DDL and `VACUUM`.

## Test

`TestWorkflow_RunsNoCodeOfAnOwnerWithElevatedRights` puts one function into each kind of expression. It logs whether it has or can regain a superuser's rights, in every phase of a move.
It fails if any one of the restricted login, the restricted operation and the owner of the definer functions is removed.
