# A `BEFORE` trigger's validation failed falsely on the copies

**Found by** an independent tester (a model).

**Symptom.** A reference table's trigger checked a budget in another reference table, and then charged it. A valid update got the trigger's own exception.

**Cause.** A copy stores the charge before it fires the trigger. It fires it because another trigger writes sharded rows.

**Fix.** `CheckCopyException` replaces that exception by a refusal that names the cause and the remedy. Making the update succeed was not tried: a copy would have to suppress single triggers.

**Cost.** The update still fails, with `0A000`.

**Test:** `reference-validation-reads-its-own-write-on-copies`.
