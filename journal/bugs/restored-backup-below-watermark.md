# A shard that was restored from an archive without its last timeline got no primary

Found by `restore-with-reused-timeline-hides-rows`, on busy cores.

**How it showed.** `cluster up` timed out after the manual's restore.

**Cause.** Every winner had to reach the watermark. A recovered backup usually does by its new timeline.
If the archive lacks a failover's history file, the recovery reuses that number, and can end at a lower LSN.

**Fix.** The watermark does not apply if the group is marked as restored, the winner was recovered by hand, and all other replicas have voted with empty disks.
A restarted election remembers that winner, because its promotion removes the mark of the recovery. The new timeline is above the watermark, which therefore needs no reset.

**Cost.** None beyond that of any restore: commits after the last archived segment are lost.

**Tests:** `restore-below-watermark-elects-no-primary`, `backup_below_watermark.txt`.
