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
| A trigger inserted one value of a generated key on two shards | Neither step reported supplied keys | Both report them |

The `SET` list of an update by a trigger or a cascade is unknown. A copy refuses such a row if it leaves all columns of an `UPDATE OF` trigger unchanged, and the table has a trigger that writes sharded rows.

Running the client's statement on every copy was rejected, because volatile values and the order of rows differ between shards.

**Cost.** Some idempotent triggers that gave the right result are now refused. A cascade that reads the time can take one more round trip. Not measured.

**Tests:** `reference-copies-fire-*`, `reference-trigger-that-skips-row-writes-one-shard`, `reference-cascade-stores-time-of-each-shard`, `reference-trigger-supplies-duplicate-key` and `TestRun_ReferenceCopiesFireTheLeadersTriggers`.

A second tester found that the check of `UPDATE OF` triggers refused a cascade beside any trigger that writes sharded rows. It now runs only if that trigger has a column list (`unrelated-update-of-trigger-refuses-reference-delete`).

Further independent testers (models) found these:

| Script | Cause | Fix |
|---|---|---|
| `reference-row-trigger-reads-partial-statement` | A copy fired an `AFTER` trigger after each row's own statement | If sharded rows depend on such a read, the copy stores the statement's rows by one statement |
| `reference-trigger-loses-returned-id-on-copies` | A copy skips a trigger's write to a reference table | Refused if `RETURNING`, `FOUND`, `ROW_COUNT`, `currval`, a read of that table or a caught violation reaches a sharded write |
| `reference-row-trigger-generates-value-on-each-shard` | A copy draws its own values | Refused if a variable carries one to a sharded write, or if a field of `NEW` that does differs from the leader's |
| `reference-trigger-updates-generated-key-to-duplicate` | Only inserted keys were compared, because the leader's step met the copies' old values | One search follows both steps |
| `reference-cascade-stores-statement-time-of-each-shard` | The leader used its own `statement_timestamp()` | It reports that value, and the copies get it |

`referenceflow.go` follows values through variables and conditions. It is lexical and makes one pass, so it misses a value that travels in a setting, or to an earlier step of a loop.

The first version of the single statement had one `WITH` query for each row. The server's memory grew quadratically: 0.3 GB for 1,000 rows and 10.8 GB for 10,000.
Now each run of changes of one kind is one query, whose plan is forced to follow the leader's order, which each row also checks. 10,000 updated rows took 64 MB and 4.5 s on a shared machine.

**Cost.** Where the single statement is needed, a write is refused if it has over 250 runs, changes equal rows, fires a rule, or has a `BEFORE` trigger that writes a reference table between its rows.
Each row of a table without a primary key is a run, and so is each alternation between insert and update or between partitions.

**Tests:** those scripts, and `referencereplay_test.go` in the router.
