# The check of nested firings missed three orders, and refused a tree

**Found by** an independent tester (a model).

**Symptom.** The copies stored another balance if the conflicting write was in a called function, in the row's next trigger, or in the trigger of a later row.
A trigger that passed a price to child rows got `0A000`, although each firing wrote other sharded rows. No release had that refusal.

**Cause.** A copy runs nested firings last. The check compared them only with the rest of the firing function, and only by table and column.

**Fix.** It compares them with every pending step. Two steps do not conflict if both select one column by a field of `NEW` or `OLD`, and the leader's reports have different values for it.

**Cost.** The three orders are refused, not repeated. Writes in a called function, or with another kind of filter, are refused even if their rows are disjoint.

**Tests:** `called-function-hides-nested-reference-firing`, `sibling-reference-trigger-runs-before-nested-firing`, `later-reference-row-fires-before-nested-firing`, `reference-tree-trigger-is-refused` and `TestRun_ReferenceTriggerIsRefusedOnlyForDifferentReads`.
