# The copies of a reference table ran the application's code again

Found by an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A trigger updated its row again, and only the leader kept that change | The reporting trigger ran after the application's, so the reports were out of order | The report is the trigger's `WHEN` clause, which PostgreSQL evaluates as it writes the row |
| A rule wrote twice, a trigger rejected its own result or set another timestamp, and constraints failed between two rows of a statement | Each copy repeated each row as an ordinary statement | Copies store the rows with `session_replication_role = replica`, which the router authorizes |
| A role read a column without the privilege, from a setting and from an error's context | Whole rows pass through the client's session | The setting is cleared, and the router removes the context, also in row moves |
| `COPY` stored `30` in an `interval day` as 0 | A parameter is parsed without the type modifier | `interval_in` parses it. A subquery with `json_to_record` for each value exceeded the limit of table references (`copy-with-interval-fields-is-refused`) |
| Two transactions held `FOR UPDATE OF` one row | Each locked another copy | Refused |
| `cluster up` failed for a reference table with an `xml` column | Its rows were read with a function of the fence before that existed | The first shard gets its fence first |

The replica role also skips the foreign keys of sharded tables, and triggers that use such tables. For those statements a copy still runs the triggers.
It then skips the writes of rules too, deletes consecutive rows in one statement, and fails unless each stored row equals its report.

A definer function would let a copy store rows on which the client has no privilege, as after a cascade. It was rejected, because any function of the client
can send the `INFO` message of a report, and would so write every reference table. Such a write is refused with `0A000` instead of `42501` or `XX001`.

`FOR UPDATE` without `OF` in a join has [its own fix](join-locked-one-reference-copy.md).

**Cost.** Each copy takes one more statement for the authorization. If the table has triggers, rules or foreign keys to other reference tables, the connection also loses its cached plans. Not measured.

**Tests:** `reference-*`, `copy-into-reference-table-changes-interval` and `TestRun_ReferenceCopiesStoreTheLeadersRows`.
