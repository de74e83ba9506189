# Operators and casts read the rows of one shard

Found by an independent tester (a model).

**How it showed.** `ALTER COLUMN ... TYPE ... USING` through a cast or an operator whose function read a sharded table stored NULL on the shards without the row.
Reading the code found the same in queries, views, functions and policies, in an assignment cast without `USING`, in a domain's default for an added column, and in an aggregate's combining and moving functions.

**Cause.** The router checked functions by the names in a call. `plan` and migrations refuse such operators, but not one that was created directly, that `--assume-colocated` accepted, or that a migration created and dropped.

**Fix.** The router refuses SQL that has the syntax of such an operator or cast, and names a type, relation or function that can yield its operand's type. `pg_depend` gives those names.
Refusing by the symbol alone was rejected: one cast to `integer` would have refused every `::integer`, also in drivers' catalog queries.
An operator `*` on built-in types at first made routers refuse `SELECT *`. A `*` without a right operand no longer counts.

**Cost.** `--assume-colocated` no longer admits an operator or a cast that names a sharded table. A schema without one pays only for a larger definitions query. Not measured.

**Not covered.** A trigger, a default or a check that was created directly is still not checked when a write runs it.

**Tests:** `alter-type-using-cast-erases-values`, `alter-type-using-operator-erases-values` (both pass by the refusal), `TestPlanner_GetPlanRefusesOperatorsAndCastsThatUseShardedTables`.
