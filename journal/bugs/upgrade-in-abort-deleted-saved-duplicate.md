# An upgrade during an abort deleted a saved duplicate

Found by an independent tester (a model).

**How it showed.** An abort of 0.2.0 had saved two duplicates, and a client inserted the key of one again. After an upgrade, the abort ended with one saved row.

**Cause.** To be idempotent, `SaveDuplicates` replaced the move's saved rows with the parked ones. But 0.2.0 saved in its cut, and then dropped a parked row whose key returned.

**Fix.** It adds the parked rows that the table lacks, and deletes nothing.

**Cost.** One set difference; not measured. A row that a failed cut of 0.2.0 had saved stays listed, also if it is served.

**Test:** `TestWorkflow_AbortKeepsEarlierSavedDuplicates`.
