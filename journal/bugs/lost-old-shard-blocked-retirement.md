# An old shard that was lost after a failed verification blocked `retire`

Found by an independent tester (a model).

**How it showed.** `retire --skip-verification` was refused because ranges had differed, and every command that could clear that needed the lost shard.

**Cause.** The refusal assumed that another verification is possible.

**Fix.** While an old shard does not answer, the command is accepted if the old layout only lacked rows, which is also when `resync` needs no confirmation.
Otherwise it lists the rows and needs `--discard-follower-rows`. So it does if every range differed, since a reference table can be the cause. The status names the command.

**Cost.** Up to 3 s to find the absent shard.

**Tests:** `damaged-then-lost-old-shard-blocks-retire`, `TestWorkflow_RetiresWithoutAnOldShardThatHasOtherRowsOnlyIfConfirmed`.
