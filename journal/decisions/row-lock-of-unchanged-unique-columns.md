# An update of unchanged unique columns keeps its weak lock

**Problem.** With any BEFORE UPDATE row trigger, PostgreSQL chooses the row lock from the assigned columns instead of the changed values, before it looks at `WHEN` or a column list.
An ORM assigns every column, so during a move it took `FOR UPDATE`. Two transactions that each inserted a line and updated its invoice got `40P01`.

| Option | Outcome |
|---|---|
| `REPLICA IDENTITY FULL` instead of the identity trigger | Not built. It costs 11 times the WAL for a 3.2 KB row, and the triggers that park follower rows and log text values would remain. |
| AFTER triggers | Not built. The reader would have to buffer each statement, and parking must precede the index insert. |
| `UPDATE OF` on each trigger | No effect, measured on 15 and 18: the assignment of an unchanged key still took `FOR UPDATE`, also with a disabled trigger. |
| The `WHEN` clause of an AFTER trigger, which runs directly after each row | Not built. It could log identities and texts without buffering. But every referenced table has a unique index, so it keeps the trigger that parks follower rows. |
| Parking in a `CHECK` constraint, which also precedes the index insert | Not built. It lacks `OLD`, so every update would search each unique index, and dumps and `LIKE` would copy it. |
| Omit the assignments in the router, under a condition that raises an error if one would change a row | Chosen. It covers all of these triggers, and changes no stream. |

**Cost,** counted and not timed. It applies only during a move or with the trigger that corrects times, to an `UPDATE`, also in `WITH`, that assigns a unique column of a referenced table.
Unchanged values need no further round trip, but a savepoint inside a transaction. A changed value needs a second attempt, and the shard logs the first one's error.

**Not covered.** The triggers still strengthen the lock for stored code, direct clients, reference tables, computed values such as `lower($1)`,
tables with rules, and columns in a trigger's `UPDATE OF` or arguments. Routers refuse `MERGE` and writes through views.
A reference table has such a trigger also outside a move.

**Wrong at first.** Only triggers that write a table were inspected, so an `UPDATE OF` trigger that changed or checked `NEW` was skipped, or fired for another column.
`char(2)[]` without its modifier means `char(1)[]`, so `{DE}` equaled `{DK}` and the assignment was lost.

**Remaining difference.** The comparison casts explicitly, so an unchanged value without an assignment cast, as in `id = '1'::text`, succeeds instead of raising `42804`.

The comparison first cast the value explicitly, so `SET id = '1'::text` succeeded instead of raising `42804` (`omitted-assignment-accepts-wrong-type`). The value and the column must now have a common type in a `CASE`, which the planner removes.
If they have none, the router repeats the statement with its assignments, and PostgreSQL decides.
