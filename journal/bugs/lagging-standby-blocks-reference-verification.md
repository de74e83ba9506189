# A lagging standby blocked the verification of reference tables

Found by an independent tester (a model).

**How it showed.** With standbys that replayed 1.5 s late, `verify` never finished.

**Cause.** The snapshot waited for the standby's replay while reference writes were held, which expires after 1.2 s. Every attempt chose a standby again.

**Fix.** Before the hold, the standby must catch up within 0.6 s, or the primary is read.

**Cost.** Negligible by reasoning; not measured.

**Tests:** `lagging-standby-blocks-reference-verification`.
