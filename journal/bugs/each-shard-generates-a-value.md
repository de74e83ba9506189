# Each shard generated its own value where one server has one

Found by an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| One `UPDATE` stored two batch numbers from a `RETURNS TABLE` function in `FROM` | The class of set-returning functions replaced that of volatile ones | Such a function is volatile if it reaches `nextval`, `random`, a UUID generator or the clock |
| An audit trigger stored one change ID for each shard | Volatile calls of a statement trigger counted only for notifications | A value that it generates once, in a variable, a subquery or a setting, refuses a statement with rows on two shards |

The declared volatility cannot decide: `VOLATILE` is the default, so most set-returning functions have it, and their writes would be refused.

**Cost.** A read with such a function is gathered. Not measured.

**Tests:** `volatile-set-function-runs-on-each-shard`, `statement-trigger-computes-batch-id-on-each-shard` and `TestPlan_CheckDivisibleFindsGeneratedValues`.
