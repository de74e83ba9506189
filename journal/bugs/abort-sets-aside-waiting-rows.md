# `abort` took rows that were waiting to be unparked for duplicates

Found by an independent tester (a model).

**How it showed.** After one transaction had moved 30,000 keys between new shards, and one stream had lagged, `abort` served 24,880 rows and reported the others as duplicates.

**Cause.** The last cut of an abort assumed that a row which is parked after the drain is a duplicate. But each of the applier's transactions retries only 1,024 parked rows.

**Fix.** That cut fails, and is repeated, while any parked row has no conflicting row.

**Cost.** One index probe for each parked row while that cut holds writes.

**Tests:** `abort-sets-aside-rows-without-duplicates`.
