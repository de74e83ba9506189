# DDL during a move

**Problem.** The log does not carry DDL. The decoder noticed a new column only when a row with it was written, so `ADD COLUMN ... DEFAULT` without
a later write, a new table, a renamed enum label, a disabled fence trigger and a narrower replica identity all passed verification.
Under a narrower identity the log has NULL, not "absent", for the missing key columns, so a delete went to the wrong shard.

| Option | Verdict |
|---|---|
| Event triggers | They need a superuser, which attached servers do not grant. |
| Compare old and new shards with each other | `pg_dump` and restore do not reproduce deparsed text, and 15 and 18 deparse differently. |
| Compare each shard with its own record before each cut | Exact, but 10 ms for 3 tables and 0.4 s for 1,000, in each of 32 cuts. It misses `ALTER COLUMN ... TYPE bigint USING total + 1`, which changes every row and no definition. |
| The same in verification, and a hash of the catalog rows' `xmin` before each cut | Chosen. 2 ms for 3 tables and 20 to 35 ms for 1,000. It also sees rewrites and changes that were undone. |

A changed hash voids the verification, so `VACUUM FULL` costs another one. `VACUUM`, `ANALYZE` and temporary tables do not change it.

A rollback checks only the new shards. Refusing it for a change on an old shard would keep traffic on the layout that the operator wants to leave, and protect nothing.

**Left open.** DDL between a cut's check and its commit is found by the next cut or by the verification of `retire`, not by that cut.
