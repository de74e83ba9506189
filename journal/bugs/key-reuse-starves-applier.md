# Writers that reused keys starved the applier

Suspected by an independent tester (a model), then reproduced. No release had it.

**How it showed.** Between cuts, six clients reused referenced keys in transactions of about 0.5 s. The reverse stream stopped for seconds, once for over 30, and `abort` moved no range in 45 s.

**Cause.** Those writers share [an advisory lock](stored-code-reads-follower-rows.md) until they commit. The applier holds row locks, so it waited only 200 ms for it, and then let further writers in.

**Fix.** After such a timeout, the applier's next attempt takes the lock before any row lock, and waits 800 ms. During an abort, which parks no referrers, that attempt omits the lock.

**Cost.** Under that contention, a writer that reuses a key waits up to 800 ms more, and the applier uses no workers.

**Limits.** Such transactions of over 800 ms that overlap without a gap still hold back the stream, except in an abort. Their row locks delay cuts as in 0.3.0:
with the cluster on one core, the abort moved the traffic back in 6 to 17 s (0.3.0: 7 to 10 s; without reuse: 2 s). With two clusters on that core, it took over 45 s in two of three runs.

**Test:** `overlapping-key-reuse-stalls-stream`.
