# The check of nested firings missed three orders, and refused a tree

**Found by** an independent tester (a model).

**Symptom.** The copies stored another balance if the conflicting write was in a called function, in the row's next trigger, or in the trigger of a later row.
A trigger that passed a price to child rows got `0A000`, although each firing wrote other sharded rows. No release had that refusal.

**Cause.** A copy runs nested firings last. The check compared them only with the rest of the firing function, and only by table and column.

**Fix.** It compares them with every pending step. Two steps do not conflict if both select one column by a field of `NEW` or `OLD`, and the leader's reports have different values for it.

**Cost.** The three orders are refused, not repeated. Writes in a called function, or with another kind of filter, are refused even if their rows are disjoint.

**Tests:** `called-function-hides-nested-reference-firing`, `sibling-reference-trigger-runs-before-nested-firing`, `later-reference-row-fires-before-nested-firing`, `reference-tree-trigger-is-refused` and `TestRun_ReferenceTriggerIsRefusedOnlyForDifferentReads`.

A second tester found that this fix accepted four triggers with wrong values, which had been refused. `UPDATE OF` or a `WHEN` clause hid the outer firing, a `BEFORE` trigger's row is reported after its nested change, and a sharded table's trigger changed the selected column.
Conflicting steps of the outer trigger are now refused unless it is an `AFTER` row trigger with a disjoint filter that passes `isStableFilter`. The catalog has the columns of `UPDATE OF`, whose absence had also hidden nested firings.
Tests: `column-list-hides-reordered-reference-firing`, `column-list-hides-nested-reference-firing`, `when-clause-hides-reordered-reference-firing`, `before-trigger-reorders-nested-reference-firing` and `sharded-trigger-changes-filter-of-reference-firings`.
