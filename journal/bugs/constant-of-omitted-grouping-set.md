# INSERT ... SELECT stored the constant of an omitted grouping set

**Found by** an independent tester (a model), before the release.

**How it showed.** With `GROUP BY ROLLUP (label)`, the row of the total had the constant of that label instead of NULL.

**Cause.** The router inserts an untyped constant's own text, and recognized a grouped one only by its position.

**Fix.** It also recognizes the label. It has no cost.

**Test.** `test/reproductions/routing/insert-select-stores-constant-of-omitted-grouping-set.sh`.
