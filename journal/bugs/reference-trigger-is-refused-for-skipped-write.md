# A trigger with an exception handler was refused for a write that it had skipped

**Found by** an independent tester (a model). No release had it.

**Symptom.** A reference table's trigger wrote another one under `IF NEW.price <> OLD.price`. An update of another column got `0A000`.

**Cause.** Each firing without a nested change counted as a caught violation.

**Fix.** `skipsStep` evaluates such a comparison of one field on the leader's reports.

**Cost.** None. A write that another condition skips, or that matches no row, is still refused.

**Tests:** `unused-handler-refuses-reference-write` and `TestRun_ReferenceTriggerIsRefusedOnlyForDifferentReads`.
