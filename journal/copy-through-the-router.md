# COPY through the router

**Problem.** psql's `\copy` and the drivers' bulk interfaces need COPY. COPY takes no parameters, so it cannot carry the fence's assertion as other statements do.

| Option | Verdict |
|---|---|
| Forward COPY, with the assertion inlined as constants | A second path through retries, cancellation, leases and OID translation. `COPY (... ORDER BY ...)` would need a merge of COPY lines. `COPY FROM` must parse every row anyway, to find its shard, and keep all rows for a retry. |
| Run `SELECT` and `INSERT`, and convert the format in the router | Chosen. Every guarantee of those statements applies, and memory is bounded by one batch. |

Statement triggers and immediate foreign keys therefore apply to each batch of 8,000 values. A batch is routed as an `INSERT`, but each shard now gets its rows
by a `COPY` that follows the assertion in the same round trip; [two-phase-commit.md](two-phase-commit.md#measured) has the gain.

A property test compares the reader and the writer with PostgreSQL's on random lines. It showed one difference, which stays: PostgreSQL accepts a malformed header line, and the router refuses it.
