# The documented restore of a standby's backup never ended

Found by an independent tester (a model).

**How it showed.** The backup had `standby.signal`, so the server waited for more WAL.

**Cause.** The procedure assumed a backup of the primary, and did not say so.

**Fix.** The procedure removes that file.

**Cost.** None.

**Tests:** `restore-from-standby-backup-never-ends` runs the procedure on a standby's backup.
