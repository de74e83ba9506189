# An abort revived a saved duplicate, and never finished with many

Found by an independent tester (a model).

**How it showed.** A client deleted the served one of two duplicates during the abort, and the other appeared. With 150,000 duplicates, the last cut passed its deadline for ever.

**Cause.** That cut copied the parked rows to `pgrekey.parked_duplicate` while it held writes, and the applier kept retrying them afterwards.

**Fix.** The applier never moves back a parked row of a range that its shard serves. The rows therefore stay parked, and are saved when the move is removed.
The check that each has a conflict runs before the freeze, after a barrier through the streams. In the cut it is repeated for the rows that were parked since, and for the others for at most 250 ms.

**Cost.** Among more duplicates than that time can check, one whose conflict a client ends just before the cut is still saved and reported instead of served.
The verification [precedes that cut](abort-failed-after-it-hid-a-duplicate.md).

**Tests:** `abort-revives-saved-duplicate`, `abort-never-saves-many-duplicates`.
