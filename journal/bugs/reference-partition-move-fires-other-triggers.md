# A reference row that changed its partition fired other triggers on the copies

**Found by** an independent tester (a model).

**Symptom.** On the copies, an `AFTER DELETE` trigger missed the moved row and deleted sharded rows, a `BEFORE INSERT` trigger read the final `NEW`, and a statement trigger for `UPDATE` did not fire.

**Cause.** A copy runs a `DELETE` and an `INSERT`. [The earlier refusal](reference-partition-move-skips-a-trigger.md) covered only `BEFORE UPDATE` row triggers.

**Fix.** `findMovedRowTrigger` refuses the move if any trigger of the table writes sharded rows, except an `AFTER` row trigger that neither reads that table nor writes a reference table.

**Cost.** It also refuses triggers whose effect would have been equal. Updates within a partition are unaffected.

**Tests:** `reference-partition-move-deletes-sharded-rows`, `reference-partition-move-gives-insert-trigger-final-row` and `reference-partition-move-skips-statement-trigger`.

A second tester found that the exception ignored a sharded table's trigger that reads the moved row's table. That is refused too (`partition-move-fires-sharded-trigger-without-row`).
