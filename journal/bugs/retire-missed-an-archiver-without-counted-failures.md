# `retire` missed an archiver that counted no failure

Found by an independent tester (a model).

**How it showed.** The program of a new shard's `archive_command` was missing, and `retire` succeeded.

**Cause.** `pg_stat_archiver` counts no failure for an exit status above 125, which ends the archiver, or for a command that hangs.

**Fix.** `retire` is also refused if the shard has no archiver process, or if three segments are pending and none was archived for 10 minutes. The second condition was [replaced](retire-accepted-a-recently-hung-archiver.md).

**Rejected.** The age of the oldest `.ready` file: pgrekey's role on an attached shard may not list them.

**Cost.** None.

**Test:** `retire-accepts-shard-whose-archiver-cannot-start`, which passes by that refusal.

**A suspended archiver.** Another tester stopped an idle archiver, whose wait event then stays `ArchiverMain`. A backlog of over three segments on the present timeline now starts the same wait: `retire-accepts-shard-whose-archiver-is-suspended`.
