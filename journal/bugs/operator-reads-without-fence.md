# An operator read a reference table without the fence

Found by an independent tester (a model).

**How it showed.** A router that had missed a retirement answered `SELECT 100 @* 'EUR'` with the rate of the retired shard.

**Cause.** A statement without sharded tables was asserted only if it named a reference table, or a function that does. The functions of operators, casts and domains did not count.

**Fix.** If an operator, a cast or a domain that the statement can run uses a reference table, through any chain of them, the statement counts as a read of that table.
It then runs on an owner, asserts, and waits for a write that has committed on another copy.

**Failed attempt.** Sending every call of stored code to an owner separated a function that reads only the catalogs from its session's catalog queries, whose OIDs it then did not find.

**Cost.** One assertion for such a statement. Point reads and writes are unchanged.

**Tests:** `operator-reads-reference-table-without-fence`, `function-runs-apart-from-catalog-queries`, `function-with-transaction-id-is-refused-after-cutover`, `TestRouter_AnswersNothingUnderAStaleMap`.
