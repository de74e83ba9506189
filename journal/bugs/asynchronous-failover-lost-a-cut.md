# An asynchronous failover lost the steps of a cut

Found by an independent tester (a model).

**How it showed.** An attached target failed over to a standby without the cutover's commits. Its ranges were closed in both layouts, and the status showed no problem.

**Cause.** Nothing compared a fence with the map once its cut had finished.

**Fix.** The leader does so in each term of an attached shard, and requires a verification of every range that differs.

| The fence | Repair |
|---|---|
| A new shard has closed a range that it owns | A committed cut returns it to the old layout, unless that one's rows are known to be incomplete |
| Any other owner does not serve its range | A committed cut opens it there |
| A follower has not closed its range | It is frozen and closed |
| An old shard still has the ranges of an aborted move | The abort's last step runs there again. The first fix missed this, because it compared only during a move |

**Rejected.** Opening the range on the new shard. That can also lack rows from before the cut, while the old layout has followed every write.
An old shard has no such choice, because the other old shards have taken writes in the same range.

**Cost.** One read of the fence for each term. The operator repeats the cutover. An old shard that has lost a rollback serves what its standby had, as after any asynchronous failover.

**Tests:** `asynchronous-failover-loses-cut-step`, `asynchronous-failover-loses-rollback-step`, `asynchronous-failover-loses-abort`.
