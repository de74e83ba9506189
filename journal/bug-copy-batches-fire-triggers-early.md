# The batches of a COPY fired triggers early, repeatedly or never

Found by an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| An `AFTER` row trigger stored the sum of only some of an invoice's lines | It fired at the end of each batch | The `COPY` is one batch if the `AFTER` triggers read what the insertion writes, or the reverse |
| A statement trigger incremented a version three times | Its `UPDATE` adds up over shards, but not over batches of one key | The `COPY` is one batch if a statement trigger has an `UPDATE` |
| A `COPY` without rows fired no statement trigger | It had no batch | The router runs an `INSERT` without rows |

A `COPY` that exceeds one batch is refused, except in three cases that are nearly always right in batches: a deferrable trigger, dynamic SQL, and an `UPDATE` whose values read no column that it assigns.

**Cost.** Such a `COPY` is buffered, and limited to 32 MiB and a million values. Not measured.

**Tests:** `copy-fires-after-triggers-between-batches`, `copy-runs-statement-update-for-each-batch`, `TestCopy_CheckBatches` and `TestRun_EmptyCopyFiresStatementTriggers`.

A second tester found that a statement trigger which reads its own table still runs after each batch, because `addRowTriggers` skips it (`copy-statement-trigger-reads-partial-table`). Not yet attempted.
`large-copy-fires-deferrable-trigger-between-batches` and `large-copy-fires-dynamic-trigger-between-batches` show the limit of a million values. All three are expected failures.
