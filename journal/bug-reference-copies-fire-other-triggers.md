# The copies of a reference table fired other triggers than the leader

Found by an independent tester (a model). The leader runs the client's statement, and each copy runs one statement for each changed row.
That is invisible while triggers only write reference tables. Sharded rows got the effects of the copy's statements instead of the client's.

| How it showed | Cause | Fix |
|---|---|---|
| An `UPDATE OF price` trigger overwrote sharded rows when only a name changed | A copy's `UPDATE` set every column | It sets the columns of the client's `SET` list, and `copy_reference_row` the others |
| A statement trigger wrote once on the leader, and once for each row elsewhere | One statement for each row | Refused, unless the copies also run one statement or the trigger handles each row by itself |
| A soft-delete trigger wrote sharded rows on the leader only | A skipped row is not reported | Refused if a `BEFORE` trigger that writes a sharded table has `RETURN NULL` or meets `ON CONFLICT`, and for a `DO INSTEAD` rule |
| A trigger that `ON DELETE SET NULL` fired stored each shard's time | The copies' step had the effects of its internal call | It gets the transaction's time if code can store that in a sharded row |
| A cascade fired a sharded table's statement trigger on each shard | Only writes of sharded tables checked for such triggers | The same refusal as for those |
| A trigger inserted one value of a generated key on two shards | Neither step reported supplied keys | Both report those of inserted rows. An update of such a key is not compared, because the leader's step would meet the old values of the copies |

The `SET` list of an update by a trigger or a cascade is unknown. A copy refuses such a row if it leaves all columns of an `UPDATE OF` trigger unchanged, and the table has a trigger that writes sharded rows.

Running the client's statement on every copy was rejected, because volatile values and the order of rows differ between shards.
One replay statement for all rows was not built: it cannot keep the leader's order of rows, on which unique constraints depend.

**Cost.** Some idempotent triggers that gave the right result are now refused. A cascade that reads the time can take one more round trip. Not measured.

**Tests:** `reference-copies-fire-*`, `reference-trigger-that-skips-row-writes-one-shard`, `reference-cascade-stores-time-of-each-shard`, `reference-trigger-supplies-duplicate-key` and `TestRun_ReferenceCopiesFireTheLeadersTriggers`.

A second tester found that the check of `UPDATE OF` triggers refused a cascade beside any trigger that writes sharded rows. It now runs only if that trigger has a column list (`unrelated-update-of-trigger-refuses-reference-delete`).

**Still open,** found by independent testers (models), and not yet attempted. Each has an expected failure.

| Script | Cause |
|---|---|
| `reference-trigger-loses-returned-id-on-copies` | A copy skips a trigger's write to a reference table, so `RETURNING INTO` gives NULL and `FOUND` is false |
| `reference-row-trigger-reads-partial-statement` | A copy fires an `AFTER` trigger after each row's own statement |
| `reference-row-trigger-generates-value-on-each-shard` | `explainDifference` looks for generated values only in statement triggers |
| `reference-trigger-updates-generated-key-to-duplicate` | Only inserted keys are compared across shards |
| `reference-cascade-stores-statement-time-of-each-shard` | The leader's step probably counts as a statement on one shard |
