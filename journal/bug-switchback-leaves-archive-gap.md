# A switchover and back left a gap in the WAL archive

Found by an independent tester (a model).

**How it showed.** While the archive refused writes, the primary moved to another host and back. A restore then ended at the gap without an error.

**Cause.** Only standbys had the slot that retains unarchived WAL. A former primary created it at its last checkpoint, and deleted the older segments.

**Fix.** The primary keeps that slot too.

A replica that was rewound or rebuilt during the outage lost the slot, and left the same gap (`failback-leaves-gap-in-wal-archive`). No slot can start before the last restart point.
Such a standby now copies the earlier unarchived segments from the primary to files outside `pg_wal`, is not ready until it has them, and queues them after its promotion.
Hard links into `pg_wal` were rejected, because PostgreSQL recycles a segment in place.

**Not covered:** a failover to a standby that is still copying, and more unarchived WAL than `max_slot_wal_keep_size`. The agent logs both.

**Cost.** A rebuild during an outage also copies the unarchived WAL. Not measured.

**Tests:** `switchback-leaves-gap-in-wal-archive` and `failback-leaves-gap-in-wal-archive`.

Without the fix, the second script passed in about 5% of its runs (15 of 240). In the two passes that were traced, the base backup had also received the old segments, probably because the replica's slot on the new primary had not advanced yet.
The first guess, that the other host's archiver outlived its switchover, was wrong: waiting for that host did not prevent the passes.
