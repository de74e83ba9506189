# A long write on three shards failed after one brief lock wait

Found by an independent tester (a model). Each attempt of the `UPDATE` was cancelled, and it ended with `40001`.

**Cause.** After a lock wait, the router repeats a write shard by shard. The later shards pause on an advisory lock, and the lock watch took that pause for a wait of the transaction. So it cancelled the shard that was working.

**Fix.** The query of the wait edges omits the waits for that lock class. The lock's holder is a connection without a transaction, so no cycle can pass through it.

**Cost.** One more read of `pg_locks` in a scan, which runs only beside a statement of over 0.8 s. A point read or write pays nothing.

**Test:** `large-update-fails-after-brief-lock-wait`.
