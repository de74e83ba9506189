# `retire` accepted a suspended archiver after a base backup

Found by an independent tester (a model). 0.3.0 has it.

**How it showed.** After the new shard's base backup, its idle archiver got SIGSTOP. `retire` succeeded with 8 pending segments.

**Cause.** The backlog was derived from `last_archived_wal`, which named the backup history file.

**Fix.** The check also counts the `.ready` files, if the role may call `pg_ls_archive_statusdir()`. On an attached shard that needs `pg_monitor`; without it the check is unchanged.

**Rejected.** Comparing the first 24 characters of the name. They are the backup's start, so a healthy idle archiver would be refused after a long backup.

**Cost.** One more query for each check.

**Test:** `retire-accepts-suspended-archiver-after-base-backup`, which passes by the refusal.
