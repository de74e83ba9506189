# A write checks its shard's definitions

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

The 28 µs are probably the PL/pgSQL call, its subtransaction and the parse of `EXECUTE`. Binding the prepared statement by its name would avoid them, but is not built.

**False refusals**, found by a model that did not write the check. Each made an ordinary write fail with `40001` after 10 s.

| Cause | Fix | Test |
|---|---|---|
| The router took a trigger's `EXECUTE FUNCTION` for dynamic SQL, so each write to a table with a trigger depended on every object | The trigger's text omits those words | `write-with-trigger-depends-on-every-object` |
| Version 18 quotes names such as `json` and `json_object`, and version 15 does not | Digests ignore quotes around a lower-case word | `object-digests-differ-between-versions` |
| A single shard accepted a directly created sequence only after the new shards had their tables | `start` accepts it before it records the move | `start-from-one-shard-holds-writes-with-new-sequence` |

**Not covered.** A model that did not write the check found the first three fixable, so they are known issues.

- Reads assert nothing, so a router still compares a hash of one shard's catalogs every 5 s. It reads the definitions only if that has changed.
- A deferred trigger's function that is replaced between the transaction's last write and its commit, and the derived statements of a row move.
- A new overload of a reached function invalidates no plan, and a view's digest ignores qualifiers, which version 15 deparses differently. The 5 s comparison finds both.
- While two shards have different definitions of one table, the router alternates between them, and that table's writes wait about 0.1 to 0.2 s.

**Tests:** `warm-connection-misses-direct-ddl`, `other-router-misses-new-policy`, `directly-indexed-generated-key-is-not-checked`, `recreated-sequence-gets-bounds-of-dropped-scheme`.
