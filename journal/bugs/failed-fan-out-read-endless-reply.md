# A failed fan-out read the other shards' replies to their end

Found by an independent tester (a model), and by a CI run that hung for an hour in `TestRun_AtomicVisibility`.

**How it showed.** With one shard down, a fan-out with a long result never got its `40001`, and its backend ran on after the client had left.
The test selects 10^12 rows from two shards. On a loaded machine it hung in 7 of 30 runs, and with the fix in none of 60.

**Cause.** The goroutines of the hung test were in `undoAttempt`, which called `drainBatch` without a cancellation or a deadline.
Only the path of a failed snapshot check cancelled. In the test, a shard had refused the first attempt because of its object check (`PR002`), while the other had begun to send rows.
`CancelStatement` also did nothing but log if the shard refused `pg_cancel_backend`.

**Wrong guesses.** A failed connection to the second shard, and a lost lease. Printing the cause of every attempt that was undone with a running reply showed neither.

**Fix.** `abandonReplies` replaces `discardReplies` and the drains of `undoAttempt`, `cancelTurns` and `runOnListedShards`. It reads for 100 ms, then cancels, and closes the connection 1 s later.
A step that would lose the client's transaction waits for the hold timeout instead, because a cut's refusal on one shard must not fail a transaction whose other shard is merely slow.
A batch that can commit is never interrupted. A failed write whose review needs the reports of all shards still reads them, and the client can cancel that. Any failed cancellation closes the connection.

**Cost.** None for a statement that succeeds or has one shard. A failed attempt that runs for over 100 ms opens one connection to each of its running shards.

**Tests:** `routing/failed-fan-out-reads-whole-results`, `sessions/cancel-request-is-lost-without-privilege`.
