# An upgraded move lacks the triggers that park read rows

Found by an independent tester (a model).

**How it showed.** After an upgrade in the middle of a move, a trigger still summed deleted follower rows, and stored 110 for 10.

**Cause.** Only the start of a move called `InstallReadTriggers`.

**Fix.** `ConvertShard` calls it too, with the triggers of an old shard.

**Cost.** The upgrade locks each table with such a trigger once more.

**Test:** `upgraded-move-lacks-read-triggers`.
