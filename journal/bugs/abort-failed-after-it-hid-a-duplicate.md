# An abort could fail after it had hidden a duplicate

Found by an independent tester (a model). It was a regression of [another fix](abort-revived-or-never-saved-duplicates.md).

**How it showed.** If the verification failed after the last cut, for example on direct DDL, the duplicate was neither served nor saved, and blocked every cutover.
If a client missed the hidden row and inserted its key again, the old layout had that key twice, so every verification failed.

**Cause.** The cut that leaves duplicates parked cannot be undone, but the verification followed it, and its failure lets the move continue.

**Fix.** That cut fails while the abort has not verified and a duplicate remains after the drain. The abort then verifies, records `VerifiedAbortID`, repeats the cut, and enters `aborting`.
So a failed abort hides no row. Rows that are parked only briefly do not change the order, because the drain returns them.

**Not chosen.** Unparking after a failed abort revives rows that clients have seen absent. Saving the row right after the cut leaves its copy on the new layout, where the verification finds it.

**Cost.** One more cut. The new layout serves the ranges that have a duplicate until the verification ends, unless it is skipped.
Their writes between the verification and the cut are not compared, as in a retirement.

**Tests:** `reinserted-duplicate-fails-abort`, `resolved-duplicate-stays-hidden-after-failed-abort`.
These and `abort-revives-saved-duplicate` first waited until every range had moved back, and now wait for the verification. Each still fails on the build in which it was found.
