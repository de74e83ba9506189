# The verification before a rollback needed every shard

Found by an independent tester (a model).

**How it showed.** After an upgrade between cuts, `rollback` waited for a new shard that owned nothing, and failed on an index that was created directly on an old shard.

**Cause.** It ran the verification of a cutover, which has all shards and all their definitions.

**Fix.** A rollback first verifies the ranges of the new shards that answer. Such a verification, like the last one of an abort, omits the absent new shards that have none of its ranges,
and then also the reference tables. A rollback ignores the old shards' definitions. Neither result counts for a cutover.

**Cost.** 3 s to find an absent shard, up to twice. A cutover after such a rollback verifies again.
If a new shard is absent for 15 s in the middle of such a verification, it begins again without that shard. A shorter limit would lose hours of progress to one failover.
The watch commits on each new shard every 3 s. Not measured.

**Tests:** `upgraded-rollback-waits-for-unused-new-shard`, `upgraded-rollback-fails-on-index-of-old-shard`, `TestWorkflow_VerifiesAndRollsBackTheRangesOfTheOtherShards`, `TestWorkflow_RestartsARollbacksVerificationWithoutALostShard`.
