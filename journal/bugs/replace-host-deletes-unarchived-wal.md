# `replace-host` deleted the only copies of unarchived WAL

Found by an independent tester (a model).

**How it showed.** During a long outage of the archive, the primary's running host was replaced. The archive kept a gap, and the status reported none.

**Cause.** A switchover records no gap, because the former primary archives its own segments. Its agent then deleted them with the replica.

**Fix.** The agent reports whether a replica has such segments, and the replacement does not begin until it has none. Stopping the agent overrides that.

**Not fixed.** If that host is down, nothing knows of its segments, and the gap is unreported. Recording a gap in every such switchover would demand a base backup although the archive is usually complete seconds later.

**Cost.** With an archive, the replacement of a former primary begins up to 2 s later.

**Test:** `replace-host-deletes-unarchived-wal`.
