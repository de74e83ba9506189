# A rollback undid `setval`

**Found by** an independent tester (a model).

**How it showed.** After a write, a distant `setval` and `ROLLBACK`, the written shard issued its former values.

**Cause.** `setval` can move a sequence backward unless `nextval` is locked out. The `ALTER SEQUENCE` that took the lock also gave the sequence a new file, which made the change transactional.

**Fix.** `ALTER SEQUENCE ... OWNER TO` its present owner takes a lock without a new file. It runs in a subtransaction whose rollback releases the lock and keeps the position.
Repeating the call after the client's rollback was rejected: other clients draw values in between, and the router can crash.

**Not fixed.** Only a new file discards the values that backends have cached, so a rollback revives those of a sequence with a `CACHE`.

**Cost.** The lock also waits for a transaction that has selected from the sequence. Reads and writes are unchanged.

**Test:** `rollback-undoes-setval`.

**A regression of that fix,** found by the next tester (a model): at `REPEATABLE READ`, a jump after a resize of the classes used the increment of its snapshot, and other inserts failed until its commit. The jump now locks the sequence's record, which raises `40001` then (`setval-in-repeatable-read-blocks-inserts`).
