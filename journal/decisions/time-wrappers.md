# Wrappers around the time in stored code

**Problem.** [Corrections](transaction-time.md) and [overrides](function-overrides.md) left two gaps. Code that computes with `CURRENT_TIMESTAMP` or has `SET search_path`,
such as the audit trigger of the PostgreSQL wiki, was refused on several shards. And a comparison silently used its shard's time, so a policy hid a row in the middle of a transaction.

| Option | Verdict |
|---|---|
| Replace every stored value, also in text and JSON, that equals the shard's time | Not built. It misses arithmetic with a row's values, and every comparison. |
| Replace the function in the client's transaction, and restore it before the commit | Not built. Such transactions would run one at a time. |
| Replace reads by calls of a function of pgrekey | Not built. A dump would need that function, and `DROP SCHEMA ... CASCADE` would drop policies. |
| Wrap all code, and delete the other two mechanisms | Not built. It changes the `updated_at` trigger of nearly every schema, and refuses it after DDL without a router. |
| **Wrap only the code that nothing else covers, in an expression of built-in functions** | Built. Without the setting, the expression is the original read. |

The earlier objection was that tools would dump and compare the changed code. A wrapper contains its original, so one regular expression removes it:
from the results of catalog queries through a router, from the digests that detect DDL during a move, and at a detachment. Only a direct client sees it.
Because the digests do not change, a format upgrade can add wrappers in any phase of a move.

There are two forms. `CASE` keeps the name of a result column, which `to_jsonb` of a subquery exposes. PostgreSQL deparses it over several lines, so parsed SQL gets `COALESCE`.

**Checks** cannot be replaced without a scan of the table. A trigger evaluates each with both times instead. If only the transaction's time fails, it raises `23514`;
if only the shard's does, `0A000`. That replaced the search for columns that a statement sets to exactly `now()`, which missed every other value between the two times.

**Wrong guess.** An untyped `'now'` took the type of any column with its neighbor's name. It now resolves the column, and anything unresolved needs one shard.
The old rule also missed a second `'now'` in `BETWEEN`, row comparisons, `CASE column WHEN`, domains, and `'[now,)'`.

**Cost.** A scan of 100,000 narrow rows with `at > now()` as its only condition took 3.5 ms. With the wrapper it took 13 ms on one shard, and 36 ms with the setting
(best of 15, PostgreSQL 18, at a load average of 100). So a wrapped policy or view costs 0.1 to 0.3 µs for each row. A subquery would evaluate it once, but hide the value from the planner's estimates; that was not tried.
