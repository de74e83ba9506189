# A reference table's `BEFORE` trigger read the leader's final row on the copies

Found by an independent tester (a model). A trigger stored `NEW.rate` in sharded rows and then limited it to 15. The leader's rows got 20, and the others 15, also in 0.3.0.

**Cause.** A copy's statement has the leader's final values. The copy compared only the final `NEW`, which an idempotent assignment leaves equal.

**Fix.** If a read that reaches sharded rows can precede an assignment of its field, a first `BEFORE` trigger reports the leader's incoming row, and restores that field on the copies. A `WHEN` clause is such a read.
Restoring every field was rejected: `NEW.token := coalesce(NEW.token, gen_random_uuid())` works only with the final value.
A volatile value that is read between two assignments is refused. That check is lexical, and misses one that comes from a variable.

**Cost.** Each reference table has one more trigger, whose `WHEN` clause is false for other writes. Such writes send each row once more. Not measured.

**Tests:** `reference-trigger-reads-new-before-idempotent-assignment`, `TestRun_ReferenceTriggerIsRefusedOnlyForDifferentReads` and `TestRun_ReferenceTriggersGetIncomingRowsAndDepths`.
