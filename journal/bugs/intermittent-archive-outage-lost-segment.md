# An intermittent outage of the archive lost a segment

Found by an independent tester (a model).

**How it showed.** `archive_command` failed silently for segments, but stored the `.probe` files, and the primary moved. A segment was missing afterwards, and the status reported nothing.

**Cause.** One refusal, one stored probe and a second refusal counted as proof of a duplicate, and every replica deleted its copy.

**Fix.** An agent keeps its copy of such a segment, and offers it again for an hour, at intervals of an eighth of its age. So the command must fail about 50 times for a gap.

**What remains.** A silent outage of over an hour that spares the probes. `archive_command` cannot read the archive, so no number of refusals proves a duplicate.

**Rejected.** Reporting a gap for each duplicate: every failover has some with the documented command. A probe with a segment's name: it would not help against an outage that depends on the time.

**Cost.** After a failover, each replica keeps its refused segments for an hour, and runs the command about 50 times for each.

**Test:** `intermittent-archive-outage-leaves-unreported-gap`.
