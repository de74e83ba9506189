# A repeated read sends two row descriptions

Found by an independent tester (a model). Beside another client's key updates, a read of some of the shards got `RowDescription` twice. psycopg 3 then returned no row without an error, and libpq failed.

**Cause.** `attemptAtomically` repeats an attempt that met a prepared row move, and kept what the first shard had added to the reply. It would also have repeated a reply that was already streamed.

**Fix.** It discards the attempt's output, as the outer loop does, and leaves a streamed reply to that loop, which reports `40001`.

**Cost:** none. **Test:** `retried-read-sends-two-row-descriptions`.
