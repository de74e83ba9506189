# A statement checks its shard's definitions

**Problem.** Routers reread all definitions every 5 s. Until then a unique index, trigger, function body, policy or sequence from DDL on a shard gave duplicates and wrong stored values.
Code was accepted by its name, a sequence by its name and bounds, and a constraint without a generated column was never noticed. Event triggers need a superuser.

**Decision.** The router sends the digests of the names that a write can reach. `pgrekey.assert_objects` compares them inside an `IMMUTABLE` call of a prepared statement that depends on those objects,
so PostgreSQL repeats the comparison only after DDL or `ANALYZE`. The assertion follows the statement, and so covers DDL that committed while the statement waited for a lock.
After a refusal the router reads that shard's definitions. It then refuses code whose digest no plan or migration has accepted, and a constraint that lacks the shard key.
A sequence is identified by its OID, and a write waits until the leader has given it classes or found its values disjoint. This replaces the key version of migrations.

| Option | Result |
|---|---|
| A catalog query in each write | Not built. The first comparison on a connection took up to 50 ms with cold caches on a busy machine. |
| A nonce of the plan, which the router confirms | Not built for `READ COMMITTED`: every new connection and every `ANALYZE` would refuse a write, and fail a transaction without a savepoint. |
| The router names the dependencies in its own statement | Not built. It would be a constant plan, but needs `USAGE` on every reached schema, and 170 kB of text for 5,000 partitions. |
| A `SECURITY DEFINER` function executes the prepared statement | Unsafe, because its caller can replace that statement. The definer only prepares it. |
| Digests from `xmin` | They differ between shards, and a router has one set of definitions. |

Above `READ COMMITTED` the snapshot hides later DDL. The statement then returns a token, which the router confirms once on another connection before the commit.
So such a single write gets a separate commit. Deferring that of a write on several shards too was a mistake, which made the router refuse it.

**Cost.** One pgbench client, 4,000 prepared statements, two shards, two runs, on a shared machine with a load above its core count:

| | Before | After |
|---|---|---|
| Point read, backend CPU | 104 and 143 µs | 105 and 139 µs; no new step |
| Insert, backend CPU | 179 and 166 µs | 208 and 194 µs; the same number of steps and round trips |
| Insert, latency | 0.35 ms | 0.40 ms |

The 28 µs are probably a further Bind and Execute, the PL/pgSQL call, its subtransaction and the parse of `EXECUTE`.

**A write without functions** on a managed shard, at `READ COMMITTED`, therefore has one Bind instead, and no Execute. The bound statement names the reached relations, so DDL on them makes it plan its `IMMUTABLE` comparison again.
It applies to at most 64 relations of one schema, without partitions; the shard verifies that the list is complete. It also compares only once in a new backend.
Backend CPU for the example schema, as minimum and median of nine alternating runs of 500 prepared statements. The load was over 200 on 32 cores, so the differences are only indicative:

| | Assertion | One Bind |
|---|---|---|
| Update | 170 and 251 µs | 148 and 179 µs |
| Insert | 168 and 260 µs | 179 and 228 µs |
| A new backend's first check, four sessions | 19 to 25 ms | 17 to 33 ms |

The new backend gains nothing measurable: about 10 ms are the planning of `describe_objects` with cold caches, and 5 ms the checks of sequences.

| Rejected option | Why |
|---|---|
| A condition in the write itself | An `INSERT` has no clause for it, and a cascade locks its table only after the Bind |
| A Bind of the shard's prepared statement by its name | A new partition would fail the write, and each other `search_path` would repeat the comparison |
| An event trigger that invalidates all plans after any DDL | Each DDL statement of a move would make every backend plan everything again |
| Backends share a comparison under a counter of DDL | A sequence advances before the DDL commits, and a table needs compaction. Not built |

**A new backend.** Its first write runs the comparison twice for each set of objects, while it holds row locks, and after a failover or a restart all backends do so at once.
That was the likely cause of two fault tests' missed limits: writes waited up to 1.6 s after a primary's crash, and 2.1 s after a restart of the cluster.
Each comparison planned its query anew. Backend CPU for the example schema, three sessions each, on a shared machine:

| | First set of objects | Second set | A later comparison |
|---|---|---|---|
| A custom plan each time | 40 to 56 ms | 17 to 18 ms | 6 to 8 ms |
| **One generic plan with index scans** | 18 to 25 ms | 4 to 8 ms | 1.4 to 2.7 ms |

The regular expressions were a wrong guess: each compiles in under 2 ms. Most of the rest is page faults and catalog caches, and the assertion remains a new backend's largest cost.

**False refusals**, found by a model that did not write the check. Each made an ordinary write fail with `40001` after 10 s.

| Cause | Fix | Test |
|---|---|---|
| The router took a trigger's `EXECUTE FUNCTION` for dynamic SQL, so each write to a table with a trigger depended on every object | The trigger's text omits those words | `write-with-trigger-depends-on-every-object` |
| Version 18 quotes names such as `json` and `json_object`, and version 15 does not | Digests ignore quotes around a lower-case word | `object-digests-differ-between-versions` |
| A single shard accepted a directly created sequence only after the new shards had their tables | `start` accepts it before it records the move | `start-from-one-shard-holds-writes-with-new-sequence` |

**Later gaps.** A model that did not write the check found these fixable.

| Gap | Fix | Test |
|---|---|---|
| A read missed a changed view or function for 5 s | A read that names one has the assertion too, between its Bind and its Execute | `read-misses-direct-ddl` |
| A new overload invalidates no plan | Each execution counts the rows of `pg_proc` with the name of each user's function that the statement reaches, other than a trigger's | The same |
| A view's digest ignored qualifiers, which version 15 deparses differently | A suffix has the major version and a digest of the whole text. Only shards of that version compare it; two versions serve only during a move, which detects direct DDL by itself | The same |
| A deferred trigger's function was replaced between the write and its commit | The commit runs the deferred triggers, and repeats the assertions of the writes that could queue one, in the same round trip | `deferred-function-is-replaced-before-commit` |
| An owner replaced an inspected function | An event trigger of managed shards refuses the DDL of direct clients that are not superusers | `admitted-owner-replaces-inspected-function` |
| A direct trigger that compares the shard key was refused | Outside a move, the prover of stored code accepts it | `directly-created-trigger-stays-refused-until-checked` |

Statements on tables alone, with built-in functions and immediate triggers, got no new step. A read of a view or function got the assertion, which was not timed there but costs a write 28 µs.
In a loop inside one backend, as the minimum of 200 rounds on a machine with a load above 100, the assertion took 7 µs without a function and 17 µs with one.
The first version counted the overloads of built-in names too, in one query with an array. That took 27 µs, for nearly every write, and was dropped.

| Rejected option | Why |
|---|---|
| An event trigger raises a version that the fence asserts | Not built. Attached shards have no superuser, so the digests would remain as a second mechanism. Direct DDL reaches the shards one by one, so a router would need a version for each shard, in a new parameter of every read |
| The event trigger also refuses superusers | It would forbid an administrator's repairs, and a superuser can disable it |
| Recognize a router by `register_routed_session` | Any role can call it. The client certificate cannot be forged |

**A check of those fixes**, by a model that did not write them.

| Finding | Fix | Test |
|---|---|---|
| A read of a view compared its tables' unique indexes, triggers and defaults too. While those differed between shards, a fan-out failed with `40001` after 10 s | Each object has a second digest, of its view, policies and function bodies | `view-read-fails-while-shards-differ-in-index` |
| The event trigger refused an index or `ALTER TABLE` on a temporary table, and temporary views and functions | It decides after such a command, by the objects that the command changed or dropped. A concurrent command is still refused at its start | `admitted-owner-replaces-inspected-function` |
| An autocommit write whose deferred triggers only read ran them after its last assertion | It gets a separate commit, which is one more round trip, as writes with writing deferred triggers have | `deferred-function-is-replaced-during-autocommit` |
| `nextval` on `pgrekey.script_run` invalidated a migration's approval | The sequence changes only by `setval` | `data-writer-changes-own-sequences` |
| A wrong guess: versions 15 and 18 have different digests for ordinary views | None; 14 forms of views agree | `view-digests-differ-between-versions` |

The second digest adds no step to any statement. A router's read of all definitions computes it twice, each time in 6 ms, or 27 ms with 1,000 tables, on a shared machine.

**Reads of tables alone.** They asserted nothing. The shard applies a new policy or view by itself, so the answer was wrong only if the new text
reads a sharded table, which each shard answers from its own rows, or reads the time. A view can also aggregate, or give the key's name to another column.

PostgreSQL plans a statement again after such DDL, under the table's lock. So the read's first condition is an `IMMUTABLE` call, which the planner evaluates and removes.
Backend CPU of a point read without the fence, as the minimum of 7 rounds of 300 on one server, and its first execution on a backend, as the median of 5. The machine's load was about 50.

| Read | Check | Generic plan | Planned each time | First execution |
|---|---|---|---|---|
| Unchecked | | 12 µs | 54 µs | 1.0 to 1.5 ms |
| **A table without policies** | `check_plain_table` reads the catalog caches, so no snapshot limits it | 12 µs | 67 µs | 1.8 to 2.4 ms |
| **Policies without a user's function or a subquery** | `check_policies` calls the assertion | 13 µs | 99 µs | 17 to 19 ms |
| **Other policies, and any above `READ COMMITTED`** | The separate assertion, which also keeps the read out of batches | 34 µs | not measured | 28 ms |

A plan does not depend on the functions that a function calls, and a condition cannot return a token, so the last row keeps its step.
A first version nested its conditions in one `AND`, which the deparser flattens, so the router refused every join.
The session's default level counts too, because the reads of a `READ COMMITTED` transaction run at that level until it is pinned.
Writes keep the separate assertion: an `INSERT` has no clause for a condition, and a write's plan depends neither on trigger functions nor on the tables of cascades.

**Later.** [Recorded SQL](recorded-sql.md) replaced the deparser in the comparison.

**Not covered.** While two shards have different definitions of one table, the router alternates between them, and that table's writes wait about 0.1 to 0.2 s.
[Direct DDL that no name reveals](direct-ddl.md) covers operators, casts, overloads, domains and restored functions.

**Tests:** `table-read-misses-direct-ddl`, `warm-connection-misses-direct-ddl`, `other-router-misses-new-policy`, `directly-indexed-generated-key-is-not-checked`, `recreated-sequence-gets-bounds-of-dropped-scheme`.
