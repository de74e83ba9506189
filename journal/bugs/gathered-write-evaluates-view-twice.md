# A gathered write evaluated a volatile view twice

**Found by** an independent tester (a model), before the release.

**How it showed.** An `UPDATE` that joined a random sample of 5 rows updated none.

**Cause.** The read has the `FROM` list twice, and the test for volatile functions did not look inside views.

**Fix.** It does now, so the statement is refused like one with a volatile condition. In an uncorrelated subquery the view is evaluated once, and works.

**Test.** `test/reproductions/gathered-statements/gathered-write-evaluates-volatile-view-twice.sh`.
