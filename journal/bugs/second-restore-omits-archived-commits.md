# A second restore of a single replica omitted archived commits

Found by an independent tester (a model).

**How it showed.** A shard with one replica was restored twice from one base backup. The second restore lacked every commit since the first, without an error.

**Cause.** The recovery runs with `archive_mode=off`, so nothing queued the history file of its timeline. With standbys the next election does.
A recovery ignores the segments of a timeline whose history file is missing.

**Fix.** Before it starts or adopts the only replica, the agent queues each history file that has no archive status. That also repairs the archive of an earlier restore.

**Cost.** One listing of `pg_wal` at each start. Not measured.

**Test:** `second-restore-omits-archived-commits`.
