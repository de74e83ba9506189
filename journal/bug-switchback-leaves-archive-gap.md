# A switchover and back left a gap in the WAL archive

Found by an independent tester (a model).

**How it showed.** While the archive refused writes, the primary moved to another host and back. A restore then ended at the gap without an error.

**Cause.** Only standbys had the slot that retains unarchived WAL. A former primary created it at its last checkpoint, and deleted the older segments.

**Fix.** The primary keeps that slot too.

**Not fixed:** a replica that is rewound or rebuilt during the archive's outage loses the slot, and leaves the same gap if it is promoted before the outage ends (`failback-leaves-gap-in-wal-archive`).

**Cost.** Negligible by reasoning; not measured.

**Tests:** `switchback-leaves-gap-in-wal-archive`.

That script passes in about 5% of its runs (15 of 240). In the two passes that were traced, the base backup had also received the old segments, probably because the replica's slot on the new primary had not advanced yet.
The first guess, that the other host's archiver outlived its switchover, was wrong: waiting for that host did not prevent the passes.
