# `conflicts resolve` reported the deletion of a row that a trigger had kept

Found by an independent tester (a model).

**How it showed.** With a trigger for soft deletions, the command printed "deleted", and both rows remained.

**Cause.** `conflict.DeleteRow` ignored the row count.

**Fix.** A count of 0 fails the command, and rolls back what the trigger did.

**Cost.** None.

**Test:** `resolve-reports-deletion-of-kept-row`.
