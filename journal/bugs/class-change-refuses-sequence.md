# A change of a sequence's class failed a client's transaction

Found by CI: `TestMove_RunRetireAndMoveAgain` had one client error in the preparation of its second move, "sequence ... was created or changed without a router".

**Cause.** `is_sequence_aligned` compared the recorded class, from its snapshot, with the sequence's position, which ignores snapshots. Reading the position waited for the `ALTER SEQUENCE` that gave the shard a new class. So it compared the former class with the new position.
A statement is repeated after that error, but not one inside a transaction.

**Fix.** The function takes the sequence's lock in a statement of its own, before the snapshot that reads the class.

**Cost.** One more query when a backend checks a sequence.

**Test:** `TestIsSequenceAligned_WaitsForAChangeOfTheClass`.
