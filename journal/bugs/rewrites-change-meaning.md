# Rewrites changed a statement's meaning

Found by an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| `DELETE ... WHERE ctid IN (SELECT ctid ... LIMIT 5)` deleted every row, with a hint or during a move | The condition wrapped the table in a join, which has no system columns, so the inner `ctid` named the outer table's | A table outside of joins gets its condition in `WHERE`. Inside a join, PostgreSQL hides an unqualified `ctid` anyway |
| `ON CONFLICT DO UPDATE` overwrote a row outside the hint | The conflicting row was none of the restricted relations | The hint is added to that clause's `WHERE`, also in split and bulk statements. `RETURNING` keeps its order when rows are skipped |
| A role without `SELECT` on a view could read it with a hint | The view was replaced by its query | The query gets `NOT EXISTS (SELECT FROM view WHERE false)`, which keeps the view in the range table |
| `customer_id=-1` addressed every shard | The shared plan had `-$1`, which is no constant | The sign is split from an operator as PostgreSQL's scanner does. A number whose sign is separate stays in the text |

A review of the other rewrites found three more: `ORDER BY greatest` failed on several shards, a filter was ambiguous for equally named tables of two schemas,
and a hint after the last semicolon of several statements was dropped. That hint is now refused.

An unreferenced `WITH` query and `... OR true` were considered for the privilege check. The planner removes both before the range table is built.

**Not fixed:** the check on an expanded view accepts a privilege on any of its columns. The role needs `SELECT` on the tables' columns in any case.

**Cost:** an expanded view is planned twice, and a hinted upsert on several shards is rewritten once for each text. Not measured.

**Tests:** `ctid-subquery-deletes-all-rows-*`, `upsert-ignores-routing-hint`, `negative-key-without-space-is-not-routed`, `hint-skips-privilege-check-of-view`,
`sqlroute/rewrite_test.go` and `TestRun_UpsertUpdatesOnlyTheRowsOfItsHint`.
