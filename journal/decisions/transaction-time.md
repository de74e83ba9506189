# One `now()` for a transaction on several shards

`now()` is the start of a backend's transaction, and nothing sets it. Through a router it changed between the statements of a transaction,
and differed between the rows of one `INSERT`.

## Options

| Option | Verdict |
|---|---|
| Refuse it on several shards | `DEFAULT now()` and `updated_at` triggers are in most schemas, and a move makes statements fan out |
| Hide `now()` by `search_path` | Misses `CURRENT_TIMESTAMP`, defaults and views, and a changed path replans cached statements. [Added later](function-overrides.md) for the code that the corrections miss |
| Replace `pg_catalog.now` | Needs a superuser, and misses `CURRENT_TIMESTAMP`. Not built |
| Rewrite the application's functions on the shards | Covers every spelling, but changes the schema that its tools compare. Not built |
| Replace every stored value that equals the shard's time | Would alter a client's own `timestamp(3)` of the same millisecond. Not built |
| **Rewrite statements, defaults and views; correct the columns that triggers assign** | Chosen |

A transaction whose first read of the time pins one shard within 10 ms of `BEGIN` adopts that shard's time, and runs there unchanged.
Without the 10 ms, it also does so if stored code needs the shard's own time. Any other uses the router's time of `BEGIN`.

The corrections [remain only for `moddatetime`](../bugs/time-corrections-store-wrong-values.md). At first, for a trigger's `NEW.column := expression`, the router had the shard evaluate the expression with both times. A last `BEFORE` trigger replaces the one value
with the other. If the assignment is conditional, a client's value can be equal by chance. With microseconds that needs a clock that is ahead of the shard's, and the exact microsecond;
with less precision the write is refused. Only tables that such code writes have the trigger.

Until [wrappers](time-wrappers.md) were added, a comparison in a policy, check or function kept the shard's time. Refusing it would end every fan-out on such a table.
Refusing it above a bound on the difference would fail the transactions that a cut has held.

## Cost

CPU time of the backends in µs, PostgreSQL 18, 2 shards, pgbench with one client and prepared statements. Median (range) of 15 alternating runs
on an overloaded machine (load 40 to 60 on 32 cores), so a difference below a fifth is noise.

| Workload | Before | After |
|---|---|---|
| Point read | 123 (71-156) | 108 (56-140) |
| `UPDATE ... now()` on one shard | 172 (123-207) | 164 (150-266) |
| `UPDATE` with a trigger on one shard | 163 (146-198) | 166 (147-208) |
| Transaction: read, `UPDATE ... now()` | 388 (276-463) | 356 (226-523) |
| Transaction: read with `now()`, `UPDATE` with a trigger | 321 (242-483) | 416 (296-541) |
| `UPDATE ... now()` on two shards | 2,135 (1,857-2,661) | 2,143 (1,820-2,748) |
| Scan of 100,000 rows, filtered by `now()` | 23,215 (18,556-25,550) | 21,928 (17,449-24,403) |
| `UPDATE` of 5,000 rows with a trigger on two shards | 24,790 (22,073-28,282) | 57,980 (52,561-64,812) |

The correction costs 7 µs for each row.

## Wrong guesses

- A comparison seemed harmless, because a value rarely lies between the two times. But the statement itself stores the earlier one: `DEFAULT now()` always violated
  `CHECK (run_at >= now())`, and `NEW.due_at < CURRENT_TIMESTAMP` was always true. Such a statement now needs its shard's own time, or is refused.
- A variable or a later `BEFORE` trigger copied `NEW.updated_at` before its correction. That code now gets the overrides, or is refused.
- The first version sent the time only in a setting. A scan parsed it for each row: 87,159 µs instead of 21,791. A subquery would hide the value
  from the planner's estimates, so it is a parameter. Only the rows of a split `INSERT`, `statement_timestamp()` and the corrections use the setting.
- Plans that are shared between statements with different literals hid `'now'` from the analysis.
