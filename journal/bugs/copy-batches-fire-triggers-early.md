# The batches of a COPY fired triggers early, repeatedly or never

Found by an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| An `AFTER` row trigger stored the sum of only some of an invoice's lines | It fired at the end of each batch | The `COPY` is one batch if the `AFTER` triggers read what the insertion writes, or the reverse |
| A statement trigger incremented a version three times | Its `UPDATE` adds up over shards, but not over batches of one key | The `COPY` is one batch if a statement trigger has an `UPDATE` |
| A `COPY` without rows fired no statement trigger | It had no batch | The router runs an `INSERT` without rows |

A `COPY` that exceeds one batch is refused, unless the trigger is deferred, is a statement or deferrable trigger that writes nothing, or has an `UPDATE` that batches cannot change.

**Cost.** Such a `COPY` is buffered, and limited to 32 MiB and a million values. Not measured.

**Tests:** `copy-fires-after-triggers-between-batches`, `copy-runs-statement-update-for-each-batch`, `TestCopy_CheckBatches` and `TestRun_EmptyCopyFiresStatementTriggers`.

A second tester found three more inputs, all of which now count as reads of the table:

- A statement trigger (`copy-statement-trigger-reads-partial-table`). One that only stores the aggregates of whole groups still runs in batches, because a group's last batch corrects it.
- A deferrable trigger that is immediate by its definition or by the client's `SET CONSTRAINTS` (`large-copy-fires-deferrable-trigger-between-batches`).
- Dynamic SQL that names the table, or computes a relation from the trigger's arguments or `TG_TABLE_NAME` (`large-copy-fires-dynamic-trigger-between-batches`).
  The check is lexical, so it misses a name that comes from a table. `TestCopy_CheckBatchesFindsReadsOfTheTable` has the forms.
