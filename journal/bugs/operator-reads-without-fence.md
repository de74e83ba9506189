# An operator read a reference table without the fence

Found by an independent tester (a model).

**How it showed.** A router that had missed a retirement answered `SELECT 100 @* 'EUR'` with the rate of the retired shard.

**Cause.** A statement without sharded tables was asserted only if it named a reference table, or a function that does. The functions of operators, casts and domains did not count.

**Fix.** Every such statement that can reach stored code runs on an owner and asserts, except a query of the catalogs, whose OIDs must come from one shard.
If an operator, a cast or a domain uses a reference table, the statement also counts as a read of it, and so waits for a write that has committed on another copy.

**Cost.** One assertion for a call of a user's function without tables. Point reads and writes are unchanged.

**Tests:** `operator-reads-reference-table-without-fence`, `TestRouter_AnswersNothingUnderAStaleMap`.
