# A restore point spanned a gap in the archive

Found by an independent tester (a model).

**How it showed.** After an outage of the archive beyond the standbys' retention, and a failover or a switchover, `cluster restore-point` printed a point whose recovery failed.

**Cause.** The command trusted the status, whose report of a gap any base backup ended, and which a switchover never raised.

**Fix.** A replica that lacks unarchived WAL records its new timeline in the group before its promotion. A point needs a base backup that ends on that timeline or a later one.

**Rejected.** Waiting for the former primary's agent after a switchover: its host can be lost, and the command would need every replica.

**Cost.** After such a switchover a point needs a new base backup, even if the former primary has filled the gap.

**Tests:** `restore-point-spans-archive-gap`, `restore-point-precedes-archiving-by-former-primary`.
