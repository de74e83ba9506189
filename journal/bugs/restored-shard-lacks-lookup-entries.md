# A restored shard lacked the lookup entries of other shards' rows

Found by an independent tester (a model).

**How it showed.** One shard was restored without its last WAL segment. Reads by a lookup column then missed half of an intact shard's rows, also new ones.

**Cause.** The restored shard had lost entries, for which the intact shard still had receipts.

**Fix.** A recovery from the archive creates a timeline that no election has assigned. An agent that finds one sets `IsRestored` in the group before it starts the server.
Routers send a statement whose lookup would read that shard to every shard.

**Rejected.** Rebuilding the entries: it needs a scan of every shard, and the same fan-out meanwhile. A move does that scan.

**Limits.** A restore under 0.2.0 or earlier is not detected.
The first fix missed an archive without the history file of the last assigned timeline, where the recovery reuses that number, and a restored map, which raises it. The agent now also finds `restore_command` in `postmaster.opts`, where the manual's command leaves it.

**Cost.** Those lookups run on every shard until the next move, also after a restore that lost nothing. Not measured.

**Tests:** `restored-shard-hides-rows-of-intact-shard`, `restore-with-reused-timeline-hides-rows`, `map-restore-hides-restore-of-shard`, `TestRecordRestore_RequiresAnUnassignedTimeline`.
