# A disk that was lost in `provisioning` blocked the move

Found by an independent tester (a model).

**How it showed.** The host of a new shard's first primary lost its disk before both standbys had their copies. The shard never had a primary again.

**Cause.** An election needs a quorum of replicas with data, although nothing is stored in a new shard during that phase.

**Fix.** If the state that has the election is still in `provisioning`, and every replica has voted, any copy wins 5 s after the first quorum. Without one, the first primary is created again.
It gets the next timeline, because a standby would otherwise resume its base backup from the files of another instance.

`cluster init` waited until its timeout after the same loss (`lost-disk-blocks-init`). It now creates another layout if an election has every vote and no winner for 5 s.
The rule above does not fit there, because nothing tells the leader whether `init` has already written to the shard.

**Not covered:** `--replicas 1`, which has no elections.

**Cost.** None.

**Tests:** the script `lost-disk-in-provisioning-blocks-move`, and `unused_group.txt`.
