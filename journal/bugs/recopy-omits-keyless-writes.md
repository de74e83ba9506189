# A recopy omitted writes to a table without a primary key

Found by an independent tester (a model).

**How it showed.** A rollback returned ranges while a new copy waited for a transaction. Later inserts never reached the new layout, and the verification failed.

**Cause.** The stream omitted every change that the keyless snapshot contained, also in ranges that the copy did not read.

**Fix.** It omits only those of the copied ranges.

**Cost.** Negligible by reasoning; not measured.

**Tests:** `recopy-omits-keyless-writes-after-rollback`.
