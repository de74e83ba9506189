# A large `COPY` refused an upserted aggregate, and accepted one that is stored once

Found by a review of `isGroupUpdate`. A statement trigger that upserts each group's sum got `0A000`, although 0.3.0 ran it correctly. An `UPDATE` with `WHERE total IS NULL` kept the sum of the first batch.

**Cause.** The exemption for aggregates of whole groups covered only `UPDATE`, and did not require that the last batch overwrites the value.

**Fix.** It covers an unconditional `DO UPDATE` that assigns the aggregates. It excludes an assignment that reads the previous value, and a `WHERE` clause that compares that value with `NULL` or a constant.

**Cost.** None known. As in 0.3.0, an upsert that groups the transition table, or uses it in `IN`, needs one batch.

**Tests:** `large-copy-with-upserted-aggregate-is-refused`, `large-copy-keeps-aggregate-of-first-batch` and `TestCopy_CheckBatchesFindsReadsOfTheTable`.
