# A derived statement inferred another type for a parameter

Found by an independent tester (a model).

**How it showed.** With an unnamed statement and untyped parameters, as node-postgres sends them, `INSERT INTO entries VALUES ($1, $3), ($2, $3 / 100)` stored 2.00 instead of 2.50
if the rows went to different shards. `WHERE sent_at >= $1 ORDER BY due_date >= $1` returned rows from before `$1`.

**Cause.** PostgreSQL infers a parameter's type from its first use. A part of a split `INSERT` can lack that use, and the hidden column of a merge precedes `WHERE`.
The router did not describe an unnamed statement that `Bind` followed. A described statement had the same fault if the type was user-defined, such as a domain or `citext`, because only built-in types were declared to the shards.

**Fix.** A statement that uses an untyped parameter more than once is described at `Parse`, whatever its later rewrite. Once it runs on several shards, they also get its user-defined types.
A parameter with one use keeps its context in splits, hidden columns, views, hints and time rewrites. Gathers, evaluations and row selections already described first.

**Cost.** One more round trip for each execution of such an unnamed statement. Not measured. A named one that has run on several shards fails, as in PostgreSQL, after a migration has dropped a parameter's type.

**Tests:** `split-insert-infers-other-parameter-type`, `sorted-fan-out-infers-other-parameter-type`, `TestRun_RepeatedParameterKeepsUserDefinedType`.
