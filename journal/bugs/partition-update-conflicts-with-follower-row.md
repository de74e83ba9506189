# A key update across partitions conflicts with a follower row

Found by an independent tester (a model). Between cuts, an update of the new key that also changed the row's partition got a false `23505`.

**Cause.** For an index with the new key, only a `BEFORE UPDATE` trigger parked conflicting follower rows, and it searches the source partition. The destination sees an `INSERT`.

**Fix.** A partition runs the same function before an `INSERT`.

**Cost.** During a move, one more trigger and index probe for each row that is inserted into a partition. Not measured.

**Test:** `partitioned-key-update-conflicts-with-follower-row`.
