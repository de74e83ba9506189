# An asynchronous failover lost the end of a retirement

Suspected by an independent tester (a model), then reproduced.

**How it showed.** After `retire`, a new attached shard failed over to a standby without its commits. It served, but kept the move's publication and ranges. The next move stopped with "the fence has no ranges of layout 3".

**Cause.** The leader repeated the last step of a move only after an abort.

**Fix.** It does so after a retirement too.

**Cost.** One read of the fence for each term of an attached shard.

**Test:** `asynchronous-failover-loses-retire`.
