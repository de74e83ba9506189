# A read by the old key pinned a connection that it had released

Found by an independent tester (a model).

**How it showed.** After a cutover, `BEGIN; SELECT ... WHERE customer_id = 1 AND created_at <= now()` succeeded, and the next statement ended the session with a panic.

**Cause.** `confirmTentativeLookups` released the statement's connection before it repeated the lookup, unless that was pinned.
A read that needs the shard's time opens the client's transaction, but is pinned only after its review.

**Fix.** The connection is released early only in the two modes whose transaction ends with the batch.

**Cost.** Such a read keeps its connection during the lookup's round trip. Other reads are unchanged.

**Test:** `routing/read-by-old-key-with-now-ends-session`.
