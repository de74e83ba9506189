# A migration deparses only the tables that it has changed

**Problem.** A migration reads the catalogs in its own transaction, so under its locks. It deparsed every table four times.
Beside 1,460 partitions of another table, adding one partition held writes for 2 to 4 s.

| Option | Outcome |
|---|---|
| Run the DDL once to inspect it, roll back, and run it again | Not built. Only the transaction sees its DDL, so the inspection still holds the locks. |
| Select the tables from `pg_locks` or from the statement | Not built. Both miss a grant, a cascade, or DDL without a router since the start. |
| Compare a stamp of each table's catalog rows, and reuse the reading from before the first lock | Chosen. |

A stamp is a sum of hashes of `xmin` and `ctid`. Only an ordinary table without rules and policies is reused, and only if no object that its definition can name
has changed. So a rename of a table, a referenced column or a function, and a change of a type or a role, read everything as before.
`TestMigration_ReadInventory_EqualsACompleteReading` compares both readings after each of 41 statements.

**Numbers.** Execution time in ms under the lock, with 1,460 partitions, on a shared machine at load averages of 159 and 37. Single runs varied by a factor of three.

| Query | Before | After | Change |
|---|---|---|---|
| Stamps | | 71 | |
| Relations | 97 | under 3 | Reuse |
| Digests | 400 | 21 | Reuse |
| Definitions | 297 | 72 | Reuse |
| Tables | 424 | 21 | Reuse gave 55; the rest is from omitting unused row types |
| Readers of the time | 117 | 6 | Patterns are tested only on the application's functions and on triggers that are not inherited |
| Unsupported objects | 80 | 63 | Omitting unused row types |

The scans of the catalogs for each unchanged partition, which do not depend on the load, fell from 136 to 9.

**What remains linear.** The stamps, the checks of the whole schema in the router, and the proposal, which stores every table in the map and on the first shard.
With the planning of these queries, the lock was held for 0.8 to 1.3 s on that machine. Storing only the difference in the map is the next step.

**Check.** A model that did not write the stamps compared them with each query that reuses a table, by reading. It found one missing dependency: the digest of a referenced table names a foreign key whose internal triggers are disabled,
and keeps that name until the migration ends if the key is renamed. That is the same on all shards, and the map does not store it.
The script's count of scans detects a return to reading every table. It is weaker than a limit on latency, because it accepts the remaining linear cost, which the README lists.
