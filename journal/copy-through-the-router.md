# COPY through the router

**Problem.** psql's `\copy` and the drivers' bulk interfaces need COPY. COPY takes no parameters, so it cannot carry the fence's assertion as other statements do.

| Option | Verdict |
|---|---|
| Forward COPY, with the assertion inlined as constants | A second path through retries, cancellation, leases and OID translation. `COPY (... ORDER BY ...)` would need a merge of COPY lines. `COPY FROM` must parse every row anyway, to find its shard, and keep all rows for a retry. |
| Run `SELECT` and `INSERT`, and convert the format in the router | Chosen. Every guarantee of those statements applies, and memory is bounded by one batch. |

The price is the speed of a multi-row `INSERT` instead of COPY's, and statement triggers and immediate foreign keys that apply to each batch of 8,000 values.
Rows of two shards fail with the transaction's usual error before anything commits.

A property test compares the reader and the writer with PostgreSQL's on random lines. It showed one difference, which stays: PostgreSQL accepts a malformed header line, and the router refuses it.
