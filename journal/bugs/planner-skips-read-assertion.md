# The planner could skip the read assertion

Found by an independent tester (a model).

**How it showed.** A router that had missed a cut answered `SELECT 1 WHERE EXISTS (...)` from a retired shard. So did `SELECT count(*), (SELECT ...) FROM t WHERE 1 = 0`.

**Cause.** The assertion was the last conjunct of the top `WHERE` clause. PostgreSQL puts all uncorrelated conditions into one filter and stops at the first false one, which can have read outdated rows. After a false constant it removes the others.
The commit report had the same position, so a fan-out could use rows of a snapshot that no router compared.

**Fix.** A read evaluates both in `OFFSET CASE WHEN ... THEN 0 END`. The planner always makes that the root of the plan, and the executor computes it before it asks for a row.
A statement with its own `LIMIT` or `OFFSET` becomes a subquery, because the planner estimates an unknown offset as a tenth of the rows and would no longer prefer an index that has the order.
A write has no such clause. Its assertion is a step of its own, and the conditions now come first in each `WHERE` clause with a sharded table.
A second tester then got errors from a retired shard's rows: PostgreSQL runs a `STABLE` function for an estimate, and a domain's check for a parameter, before the executor starts.
So a read that can reach stored code also has the assertion as an earlier step of its batch.

| Option | Outcome |
|---|---|
| The first conjunct, also for reads | A false constant still removes it, and a view's conditions precede it |
| A separate step after the statement | Another executor start for each read, and a large reply is streamed before it |
| A notice as the proof | A message for each point read, and a statement without it needs a second form anyway |
| The report in `OFFSET` for every read | Built. `SELECT FROM t WHERE false` then waited for a transaction in doubt. Without a subquery expression, a view or stored code, the report stays in `WHERE`, where it precedes every row that is read |

**Cost.** No round trip. A `Limit` node replaces the `Result` node of the filter. In a PL/pgSQL loop of point reads with a reduced assertion, the best of 25 runs went from 8.2 to 8.4 µs for each read, and with `LIMIT 1` from 8.5 to 8.7 µs (2% steal time). A read with stored code runs the assertion twice.

**Tests:** `false-condition-skips-read-fence`, `planning-error-skips-read-fence`, `TestRouter_AnswersNothingUnderAStaleMap`.
