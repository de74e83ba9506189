# A new copy waited for a whole queue of lock waiters

Found by CI: in `TestStream_SnapshotAndVerificationWithDelayedStandbys`, the source did not stream within 90 s of a `resync`. It was draining its last 104 changes.

**Cause.** With standbys that are 2 s behind, about 18 transactions were running at a time, and the oldest took 14 to 16 s to end; probably they queued for the same rows. The creation of the slot waited for them twice, in 30 s.
The reader then waited a third time, for every running transaction, and started to decode 20 s after that. The copy and the drain had the remaining 40 s.

**Fix.** That third wait is for the commits that precede the slot's start and are not visible yet. A transaction that is seen waiting for a lock has no commit record, so the reader no longer waits for it.
The ID from which rows count as recent is now the lowest running one. All lower ones have ended, as before.

**Cost.** More rows can count as recent, and are then applied as inserts. The gain in that test was not measured, and PostgreSQL's own two waits remain.

**Test:** `TestWaitForCommits_SkipsOnlyTheTransactionsThatWaitForALock`. The fault test is unchanged.
