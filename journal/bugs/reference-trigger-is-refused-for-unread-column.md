# A reference table's trigger was refused for a column that it does not read

Found by an independent tester (a model). A trigger that updated its row's `updated_at` and copied `rate` to sharded rows by a join got `0A000`. Release 0.3.0 ran it correctly.

**Cause.** The [check of a copy's reads](reference-copies-fire-other-triggers.md) compared tables, not columns.

**Fix.** A reported update counts only if it changes a column that the query names. A whole-row read, row-level security or SQL that is not analyzed counts as a read of all columns.

**Cost.** The router splits the reported rows of such writes. Not measured.

**Tests:** `reference-trigger-that-updates-unread-column-is-refused` and `TestRun_ReferenceTriggerIsRefusedOnlyForDifferentReads`.
