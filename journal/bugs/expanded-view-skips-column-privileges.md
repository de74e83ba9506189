# A view that was replaced by its query skipped its column privileges

Found by an independent tester (a model).

**How it showed.** A role with `SELECT` on a table and on one column of a view read the view's other columns with a hint.

**Cause.** A hint or a follower filter replaces the view with its query. A subquery without rows kept the view in the statement, but named no column, so a privilege on any column sufficed.

**Fix.** The analyzer records which columns of each view the statement refers to, also through `*`, whole rows, aliases, `USING` and `NATURAL`, and that subquery selects them.
Where it does not know a join's columns, it requires all of the view's.

**Cost.** None for a role with `SELECT` on the whole view. `(view).column` needs every column, although PostgreSQL needs one.

**Tests:** `hint-skips-column-privileges-of-view`, `TestRun_HintKeepsColumnPrivilegesOfView`.
