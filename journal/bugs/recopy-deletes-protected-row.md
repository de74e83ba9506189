# A recopy still deleted the last copy of a row

Found by an independent tester (a model).

**How it showed.** After the fix that protects follower rows, a `resync` right after the upgrade deleted a row that only the follower had. So did the automatic recopy after a lost slot, and that of `abort --skip-verification`.
The refusal also listed 16 rows without saying that there were more.

**Cause.** Only a failed verification of this release protected a range, and only `resync` read the protection.

**Fix.** Every range that has moved and awaits a verification because of an upgrade or of evidence of divergence is protected. A reader does not recopy a protected range, until `resync --discard-follower-rows` releases it. That abort is refused like a `resync`, and a full list says that it can be incomplete.

At first a lost slot still recopied a range that was only suspected, because without its stream no verification could clear it. That deleted an acknowledged row, so the operator now decides there too, without a list of the rows.
A restore of the map also released the protection, and now keeps it.

**Cost.** After a lost slot, that source's stream waits for the operator.

**Tests:** `lost-slot-deletes-suspected-last-copy`, `resync-deletes-last-copy-without-verification`, `lost-slot-deletes-protected-row`, `abort-without-verification-deletes-protected-row`, `resync-lists-part-of-protected-rows`.
