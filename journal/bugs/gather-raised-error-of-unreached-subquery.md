# A gathered statement raised the error of a subquery that no row reached

**Found by** an independent tester (a model).

**How it showed.** An `UPDATE` failed with `22012` from a subquery in a `CASE` branch that no row took.

**Cause.** The read computes every fragment before the final statement decides which it needs.

**Fix.** After a data error, the router reads each fragment by itself, and then all that succeed. In the final statement, a failed fragment is a common table whose scan fails, and that failure becomes the original error.
Semi-joins are off for that read, because a fragment that is restricted by an omitted one would be empty, and could keep the plan from scanning the latter.

**Not covered.** A fragment that is scanned, but fails for a row that one server would not compute. A statement with over 16 fragments, or in a transaction that keeps one snapshot.

**Cost** (not measured). A gathered statement with a real data error repeats its read once for each fragment, and once more.

**Tests.** `gathered-write-evaluates-unreached-subquery` and `TestRun_GatherRaisesOnlyErrorsOfEvaluatedSubqueries`.
