# A common table hid the target of a gathered write

**Found by** an independent tester (a model), before the release.

**How it showed.** `WITH invoices AS (...) DELETE FROM invoices ...` deleted no row.

**Cause.** The query of the matching keys named the target without a schema, where a common table takes precedence.

**Fix.** That query names the schema. It has no cost.

**Test.** `test/reproductions/gathered-statements/gathered-write-confuses-target-with-common-table.sh`.
