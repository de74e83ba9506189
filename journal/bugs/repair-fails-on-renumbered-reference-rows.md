# The repair never ended after a reference table was renumbered

Found by an independent tester (a model).

**How it showed.** A restore lost a write that shifted a unique column of 1,000 reference rows. The shard stayed `repairing` with 23505.

**Cause.** Each transaction replaced 256 keys, so a new row met an old row of a later batch.

**Fix.** After a constraint violation, the repair deletes all remaining surplus rows before it inserts the missing ones. It does not always do so, because a follower in a move takes reference writes meanwhile, and those should find their rows.

**Cost.** Only such a repair takes twice as many transactions.

**Test:** `repair-fails-on-renumbered-reference-rows`.
