# A standby that was being rebuilt counted as healthy

Found by an independent tester (a model). The status had no notice during the whole base backup.

**Cause.** The health probe counted every streaming physical WAL sender as a standby, including that of a base backup.

**Fix.** A sender counts only if its client reports a replay position, or acknowledges commits.

**Cost.** None.

**Test:** `failover/rebuilding-standby-is-reported-healthy`.
