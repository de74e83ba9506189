# A plan refused a check within its owner's rights

Found by an independent tester (a model). A regression of the second fix in `journal/bugs/checks-of-moved-row-run-privileged.md`; no release had it.

**How it showed.** `plan`, `attach` and an update of a shard key refused a check that read another owner's table through a granted view, by a column grant, or under a policy `USING (true)`.

**Cause.** The owner needed `SELECT` on the whole of every table that the code reached, without row-level security.

**Fix.** Three more reads are permitted:

- The relations of a view without `security_invoker`, unless the code reads the current role or its privileges. The view's functions and nested `security_invoker` views still need the owner's rights.
- Granted columns, if the function or view names no other column of that table, and has no `*`, whole row, column alias list, natural join or parenthesized join.
- A table with a permissive `SELECT` policy `USING (true)` for the owner, and no restrictive one that filters. Writes to it stay refused.

**Still refused.** A policy that filters rows, because pgrekey's role bypasses it. An update of a shard key is refused for such code also without row-level security, because that role stores the row if the client lacks `INSERT`.

**Cost.** The longer read of the definitions was not measured.

**Tests:** `plan-refuses-check-within-owners-rights`, `TestListOwnerExcesses_FollowsViewAndColumnGrants`.
