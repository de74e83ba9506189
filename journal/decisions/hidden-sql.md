# SQL that a statement's text does not show

**Problem.** The router routed by the tables in a statement's text. `SELECT count_lines(i) FROM invoices i WHERE <key>` ran the function's query on one
shard, where it missed the rows of other shards and, during a move, read follower rows. `SELECT id FROM items WHERE increment_total(id) > 0` wrote on every shard.
The first version only documented this. Reading the code for more of the kind found:

| Statement | Wrong answer | Now |
|---|---|---|
| `SELECT i.count_lines FROM invoices i` | A call without call syntax | Checked as a call |
| A policy with a subquery on a sharded table | Rows hidden or shown by one shard's data | Refused |
| A function that calls `lastval`, `set_config` or creates a temporary table | State of another client's pooled connection | Refused |
| `SELECT (SELECT random()), id FROM t`, `FROM t, gen_random_uuid()` | One value for each shard instead of one | Refused on several shards |
| `SELECT DISTINCT now() FROM t` | One row for each shard | Refused on several shards |
| `DELETE FROM t WHERE ctid = $1` | Deletes a row of another shard if the intended one is gone | Refused on several shards |
| `min(x)` of a `citext` | The merge called `pg_catalog.min`, which compared it as `text` | Refused as an incomparable type |
| A view that hides a table of a later schema in `search_path` | Routed as the table | Resolved as PostgreSQL does |

`currval`, `lastval`, `PREPARE` and `CREATE TEMPORARY TABLE` in a statement's own text were already refused.

**Options for functions.**

| Option | Verdict |
|---|---|
| Route by the function's own statements | Needs an interpreter of PL/pgSQL to relate arguments to keys. No. |
| Trust `IMMUTABLE` and refuse the rest | Functions are often mislabeled in both directions; the default is `VOLATILE`. Used only for bodies that the router cannot read. |
| Parse bodies, resolve names | Depends on the caller's `search_path`, and on overload resolution. |
| Scan bodies for names and keywords | Chosen. About 100 lines on the existing lexer. It errs only towards refusal: a variable named like a table refuses the function. |

Since no accepted function writes, a `SELECT` is again always safe to retry, and the special case for user-defined functions in the router is gone.

**Where the definitions live.** In the shard map they would be stale after `CREATE OR REPLACE FUNCTION`, which needs no command of ours, and would add every
function body to each etcd write. Each router reads them from a random shard every 5 s, off the request path. The plan cache is dropped only when they differ.

**Views** are analyzed as subqueries. Sending the expansion always would change whose privileges and policies apply, so the shard gets the view's name unless the filter
of follower rows must go inside. Filtering the view's output instead would have refused, between cuts only, every view that does not select the new key.

**Triggers, rules, defaults, constraints, policies, casts and operators** were unchecked at first, and then the plan searched a trigger function's own text for the key's column names.
That accepted `UPDATE t ... WHERE tenant_id = NEW.number`, and saw nothing behind a call. Refusing every trigger that names a table would refuse the usual audit trigger.
The line is now between an `INSERT`, whose row the fence checks, and every other use, which silently misses rows and so needs `--assume-colocated`.
Proving that a `WHERE` clause equates the key with that of `NEW` would save the flag for running totals, but needs the statements of PL/pgSQL parsed and its variables traced. It was not built.
