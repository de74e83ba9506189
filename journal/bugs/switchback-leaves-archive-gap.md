# A switchover and back left a gap in the WAL archive

Found by an independent tester (a model).

**How it showed.** While the archive refused writes, the primary moved to another host and back. A restore then ended at the gap without an error.

**Cause.** Only standbys had the slot that retains unarchived WAL. A former primary created it at its last checkpoint, and deleted the older segments.

**Fix.** The primary keeps that slot too.

A replica that was rewound or rebuilt during the outage lost the slot, and left the same gap (`failback-leaves-gap-in-wal-archive`). No slot can start before the last restart point.
Such a standby now copies the earlier unarchived segments from the primary to files outside `pg_wal`, is not ready until it has them, and queues them after its promotion.
Hard links into `pg_wal` were rejected, because PostgreSQL recycles a segment in place.

**Cost.** A rebuild during an outage also copies the unarchived WAL. Not measured.

**Tests:** `switchback-leaves-gap-in-wal-archive` and `failback-leaves-gap-in-wal-archive`.

Without the fix, the second script passed in about 5% of its runs (15 of 240). In the two passes that were traced, the base backup had also received the old segments, probably because the replica's slot on the new primary had not advanced yet.
The first guess, that the other host's archiver outlived its switchover, was wrong: waiting for that host did not prevent the passes.

## Segments that the new primary lacks

A winner that was still copying, or whose slot had exceeded `max_slot_wal_keep_size`, left the gap too, although another replica had the segments and then deleted them.

A former primary now makes a hard link to each unarchived segment before it starts as a standby. A standby does the same for each segment of an earlier timeline before its slot releases it.
The links are beside the data directory, and the agent runs `archive_command` on a copy of each until that succeeds. They are safe because `wal_recycle` is off while there is such a command.
Copies instead of links would delay the former primary's vote, and double the space of a backlog that may have filled its disk.

**Cost.** With an archive, no segment is recycled, so each is allocated anew. After a failover, up to every replica offers the same segments to the archive. Not measured.

**Still open:** beyond `max_slot_wal_keep_size` only the primary has the segments, so the loss of its disk loses them (`archive-outage-beyond-retention-and-lost-primary-leave-gap`, an expected failure).
No limit avoids that while writes continue: the standbys' disks are finite, and without a limit an outage of the archive would fill all of a shard's disks at once. `archive_library` gets no links.

**Tests:** `failover-to-rebuilt-standby-leaves-archive-gap` and `archive-outage-beyond-retention-leaves-gap`.
