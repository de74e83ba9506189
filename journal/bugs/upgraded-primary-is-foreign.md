# An upgraded primary counted as foreign data after two crashes

Found by an independent tester (a model), before a release had the bug.

The agent [detects `postgres --single` and `pg_resetwal`](restored-replica-wins-election.md) by `wal_log_hints`, which is then in `postmaster.opts` but not in a primary's control file.
A primary that an earlier release started has it in neither. Its next start writes `postmaster.opts` at once, and changes the control file only after it has synced the data directory.
A crash in between left that difference, so the intact replica voted as an empty disk, and with one standby absent the shard had no primary.

The agent now stores a marker before it starts accepted data with such a control file, and ignores the difference while the marker exists.
It deletes the marker before a promotion, or at a start that finds another control file.

**Cost:** those programs go undetected from that start until the replica follows a primary or is promoted, as they did before it.

**Test:** `TestDataFiles_MarkForeignWAL_InterruptedStartAfterUpgrade`.
