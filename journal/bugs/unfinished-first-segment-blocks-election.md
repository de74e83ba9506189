# A power loss just after a failover left a shard without a primary

**Found by** the recorded history of seed 15020, with the tool of an independent tester (a model). No release was tried.

**Symptom.** One host lost power, and all hosts 2 s later. One shard then had no primary for eight minutes, until a file was deleted by hand. No row was lost.

**Cause.** A standby had created the new timeline's first segment, but had flushed none of it. Recovery prefers that file to the parent timeline's complete one, so the standby never became consistent and never voted.
After a reboot no disk is proven, so the election needed every vote. With a primary, a base backup repairs such a standby.

**Fix.** When a detached standby lacks WAL, its agent removes that segment if it has only a prefix of the parent's, followed by zeros. The next start replays the parent's, and votes with its true position.
Voting as an empty disk was rejected, because the standby can have the only other copy of a commit.

**Limit, found by reading.** A recycled segment has old WAL instead of zeros, and is kept. Emptying that standby's data directory then lets the election finish.

**Test.** `unfinished-first-segment-blocks-election`, which builds that state instead of losing power.

**Second fix.** A standby two timelines behind has no segment of the parent, so the comparison now uses the nearest ancestor that has one (`standby-two-timelines-behind`).
A page counts as unwritten by its address instead of by zeros, which removes the limit above (`recycled-first-segment-blocks-election`). `wal_recycle = off` was rejected, because every segment would be zero-filled.
