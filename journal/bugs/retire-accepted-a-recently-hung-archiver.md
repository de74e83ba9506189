# `retire` accepted an archiver that had hung for under 10 minutes

Found by an independent tester (a model).

**How it showed.** A new shard's `archive_command` hung with 8 segments pending, and `retire` succeeded 30 s later.

**Cause.** The check required 10 minutes without an archived file.

**Fix.** While the archiver is not idle, `retire` waits for it to finish one attempt, and is refused after 20 s. That replaces the 10-minute rule.

**Rejected.** Deriving the pending segments from `last_archived_wal`, which can name a history file or a backup's label.

**Cost.** Each check can wait for one file. An archiver that needs over 20 s for a file can cause a refusal, and `retire` must then be repeated.

**Test:** `retire-accepts-shard-whose-archiver-hangs`, which passes by that refusal.
