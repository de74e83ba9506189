# A large `COPY` kept what a conditional update had stored for its first batch

**Found by** an independent tester (a model).

**Symptom.** For an invoice that spanned two batches, a statement trigger kept a partial sum, or marked the invoice for that sum.

**Cause.** [The exemption for whole groups](copy-misjudges-stored-aggregates.md) admitted a `WHERE` clause on a column that gets a constant, or on the aggregate. The last batch then skipped the row.

**Fix.** `keepsFirstValue` covers every assigned column and built-in aggregate in `WHERE`, except in a test that a computed column differs from its new value. `HAVING` ends the exemption too, and so does an upsert that lists an aggregate's column but does not assign it.
A trigger of the table with the aggregates still sees those of each batch; no fix was tried.

**Cost.** Such a `COPY` is refused above one batch, also if its condition is monotonic.

**Tests:** `large-copy-keeps-first-batch-by-status`, `large-copy-tests-partial-aggregate` and `TestCopy_CheckBatchesFindsReadsOfTheTable`.

A second tester found that a difference test of one aggregate skipped the update of another (`large-copy-skips-update-of-second-aggregate`). The test must now cover every computed column. Aggregates that a column alias list names count too.
