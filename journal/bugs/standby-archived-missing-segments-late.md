# A standby archived the segments that a new primary lacked only after a delay

Found by CI.

**How it showed.** `failover-to-rebuilt-standby-leaves-archive-gap` restored 7 of 9 rows, in 1 of 18 runs on busy cores. In that run no segment was lost: the restore overtook the standby that was still archiving them.

**Cause.** The standby linked a segment only when its slot released it, and the slot stays at the primary's first unarchived segment. A rebuilt primary had copied only that one.
So the standby started up to 7 s after the primary had archived it, and never if the archive refused it. The script also assumed that the standby needs at most 6 s for 66 segments.

**Fix.** At its first check of a new primary, a standby links every retained segment of an earlier timeline that the primary has not queued.
The script now waits for that standby too, and reports a fault after 30 s. The manual's restore waits for `orphaned_wal`.
A new standby also no longer warns that it "cannot keep the unarchived WAL" because `archive_status` does not exist yet.

**Cost.** One more query to the primary for each check, while the slot retains an earlier timeline.

**Test:** `standby-delays-segments-that-new-primary-lacks`.
