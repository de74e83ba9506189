# A `pg_dump` of an attached shard stopped verifications and rollbacks

Found by an independent tester (a model).

**How it showed.** While a dump ran, `cutover` waited for its end. After `rollback` had replaced a running verification, the reverse stream stopped too.

**Cause.** The end of a verification locked `pgrekey.digest_batch` in `ACCESS EXCLUSIVE` mode, which waits for the dump's lock. The applier, which still recorded its changes there, queued behind it. The spool had the same `TRUNCATE`.

**Fix.** `postgres.FormatEmptyTable` serves both. It takes an `EXCLUSIVE` lock, which waits only for writers, truncates if the stronger lock is free at once, and otherwise deletes.

**Cost.** None for reads or writes. During a dump the rows are deleted one by one, an applier that is recording waits for that, and their space is free only after a vacuum. Not measured.
The end of a move still waits for a dump, because it drops triggers and tables.

**Tests:** `backup-blocks-rollback`, `backup-blocks-verification` and `TestFormatEmptyTable_TruncatesOnlyWithoutAReader`.
