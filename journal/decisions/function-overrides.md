# Overrides of now() and pg_notify() in stored code

**Problem.** After a re-key, routers refused a trigger that builds audit JSON with `now()`, and `plan` did not predict that. `plan` refused every trigger with `pg_notify`.

| Option | Verdict |
|---|---|
| Rewrite the application's functions, policies and checks on the shards | Not built. It covers every spelling and would replace the corrections of [transaction-time.md](transaction-time.md), but changes the schema that the application's tools dump and compare, and slows statements on one shard. |
| A second, rewritten trigger | Not built. Only a change of the first can keep that from firing. |
| Put the schema `pgrekey` first in `search_path` | Not built. Its tables, such as `inbox`, would hide the application's. |
| Put the overrides after the application's schemas, to keep `current_schema` | Not built. `pg_catalog` must follow them, so a table called `path` would hide the type. |
| **A schema with four functions, first in `search_path` for one statement** | Built. |

The overrides miss `CURRENT_TIMESTAMP`, `NOTIFY`, qualified calls, parsed expressions and functions with `SET search_path`. [Wrappers](time-wrappers.md) cover the reads of the time among those,
and `plan` names the rest by the routers' own analysis. They are off for a statement that reads `search_path`, which they would change,
except by an unqualified `current_schema()`, `current_schemas()`, `current_setting()` or `pg_settings`: those have overrides that return the client's values.

**Notifications.** The coordinator is never prepared, so the first shard that notifies becomes the coordinator and runs unchanged. The others store theirs in a table.
A table follows savepoints and `EXCEPTION` blocks, which messages to the router do not, and an agent can still send them if the router crashes after the commit.
They are sent in a transaction of their own, so one of a later transaction can overtake them.

**Cost.** `go test ./internal/querypath/router -run '^$' -bench Overrides -benchtime 300x -count 5`. Median (range) in ms, at a load of 120 to 170 on 32 cores:

| The trigger calls | `clock_timestamp()` | `now()` | `pg_notify()` |
|---|---|---|---|
| One shard, which gets no overrides | 0.44 (0.28-0.57) | 0.40 (0.22-1.90) | 0.19 (0.15-0.32) |
| Two shards | 2.0 (1.6-2.2) | 1.9 (1.7-2.2) | 3.3 (3.2-4.1) |
| Both in turn, which replans each time | 3.8 (2.6-4.4) | 3.8 (3.3-4.5) | 4.6 (4.3-5.2) |

Notifications add two round trips to a commit on several shards. The guess that replanning would dominate was wrong: it is below this machine's noise.
