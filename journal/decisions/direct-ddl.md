# Direct DDL that no name reveals

**Problem.** [Object digests](object-digests.md) cover what a statement names. Three scripts showed what they missed, each time as an answer from one shard's rows or from an outdated definition:
an operator, a cast, an overload, a default or check of a domain, a function that was replaced during a statement or a commit, and each of those above `READ COMMITTED`.
Policies and replacing views were already checked.

**Decision.** One more digest, under the name `::`, covers the code that PostgreSQL selects by types. Every assertion and every plan-time check has it. A domain's default belongs to the digests of its tables.

| Part | Mechanism |
|---|---|
| DDL that invalidates no plan, on a managed shard | An event trigger creates and drops a schema, which invalidates every plan, also those of PL/pgSQL. It stores the digest in the body of `has_type_code`, which the planner folds to true under any snapshot |
| The same on an attached shard | Each execution reads a stamp: the OIDs of users' casts, of domains' constraints and of the functions with a called name. A change of `pg_operator` invalidates every plan by itself |
| An outdated overload in a pooled connection | The key of a prepared statement has a hash of all signatures and of the digest. On attached shards a new hash also causes `DISCARD PLANS` |
| Domains, operators and casts with unchecked code | Refused by the path for triggers, so code that a plan or a migration has accepted keeps running |
| A function that is replaced and restored | The assertion is bound before the statement and executed after it, so it has the earlier snapshot at no cost. Only after an invalidation does it compare the functions' `xmin` in both snapshots |
| A function that is replaced during a read, or between two fetches | A read that reaches a function has the assertion after each Execute too |
| Deferred triggers that only a plain `COMMIT` may run | The assertion is the query of a cursor `WITH HOLD`, which PostgreSQL fills after the last deferred trigger and before the commit record |
| A snapshot that hides the DDL | A managed shard's invalidation yields a new token, which the router confirms. On attached shards it confirms each statement on a second connection |

| Rejected option | Why |
|---|---|
| The highest OIDs of the catalogs as the stamp | The OID counter wraps, and each TOAST value consumes one |
| The whole digest in each statement of an attached shard | An earlier attempt measured 16 to 160 µs |
| The event trigger refuses such DDL of superusers | Attached shards would still need the detection |
| An assertion before and after each write | It would double the assertion's cost |
| `pg_visible_in_snapshot` on a function's `xmin` | A snapshot does not list subtransactions, and migrations use savepoints |
| All checks of domains, or all overloads of users' functions, in the digest | They are ordinary in a migration that reaches the shards one by one, and every fan-out would wait for its end |

**A check by a model that did not write it** found three faults, all fixed: a read did not reach a domain inside a composite type; an unused domain with a default on one shard
made every fan-out fail, because defaults were in the shared digest; and the second of two concurrent DDL transactions failed with `tuple concurrently updated`.

**What remains, no check of the catalogs can decide.** A model that did not write this argument has checked it; it does not cover side channels such as statistics. Take two runs of one statement. In the second, one transaction creates an overload after the assertion's first snapshot,
the statement resolves a call to it, and another transaction drops it before the assertion's second snapshot. Every snapshot that the check can take has the same catalog rows in both runs.
No plan that the check owns depends on an OID that did not exist, and neither command takes a lock that a role without superuser rights can hold for the statement. The same holds for an operator, a cast and a domain's check,
except that they can invalidate plans, as `ANALYZE` does. On a managed shard only a superuser can do this, who can also disable the event trigger.
So it is an assumption of the guarantees. One server does not support it either: a statement whose function is dropped can fail with `cache lookup failed`.

**Tests:** `attached-shard-misses-type-code`, `managed-shard-misses-type-code`, `function-is-replaced-while-statement-runs`.

**Cost.** Backend CPU in µs before and after, from one run each on an overloaded machine. On attached shards, a simple-protocol read took 144 and 364, a prepared read 92 and 102, and an update 130 and 173.
On managed shards a simple-protocol read took 202 and 241, and an update 136 and 172; a later change made the update's assertion cheaper. The cost on attached shards remains.
