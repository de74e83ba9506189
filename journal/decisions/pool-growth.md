# A busy pool grows slowly

**Problem.** Under `bench unchanged`, a write cost the backends 2.1 ms of CPU while few of them were new, and 5.4 ms while 14 were opened each second.
A backend's first transaction takes 39 ms instead of 1.9, while it holds its row locks: 16 ms compare the definitions, and the rest compiles functions and fills caches. Every statement is then planned five more times.
So each burst opened backends that caused the next one. The connections that a move keeps for its cuts made that worse: their number follows the slots in use, which includes the queued requests.

All figures are from eight cores of a machine with a load average over 100: 0.3 GB from 4 to 16 shards with 3 replicas on a tmpfs, at 100% of the cutover, with two new routers for each run.
The cores were saturated, so trust the counts and not the latencies.

| Option | Result |
|---|---|
| A cheaper first statement | Not built. No part is over 40%, and [a shared comparison](object-digests.md) needs a counter of DDL |
| A small fixed pool | `--shard-connections 6` served 2,402 requests/s instead of 1,543, at 2.1 ms of backend CPU instead of 3.6 (one run). But blocked or distant backends need the full limit |
| A dial only after a wait of 10 ms | Not built. 32 clients with statements of 1 ms would keep four connections for good |
| Pacing only the dials for waiters | 174 and 178 new backends in 8 s, against 164 and 149. The connections for cuts were opened instead |
| **Pacing both** | Chosen |

A pool is busy after 32 releases without a gap of 0.25 s. It then opens one connection at a time, after its requests have waited 50 ms in all, and after the square of the last login's delay: 25 ms on an idle server, and up to 10 s on a saturated one.
A request that has waited 0.25 s gets the earlier rules, and so does a transaction after 50 ms without a release. A busy pool opens no connection for a cut beyond the minimum.

| 300 writes/s + 1,100 reads/s, alternating | Before | After |
|---|---|---|
| New backends from second 6 to 14 | 154, 144, 147 | 39, 32, 29 |
| Backends at the end, with about 250 of idle routers | 802, 767, 787 | 464, 482, 472 |
| Backend CPU for a request, ms | 3.1, 3.3, 2.6 | 2.7, 3.5, 2.6 |
| Steal time, s | 0.6, 2.5, 0.2 | 1.2, 6.5, 1.2 |

The gain in CPU is within the noise of these runs, whose first seconds are a cold start that no pacing covers.

**Cost.** If a busy pool's connections all become blocked, another tenant's request waits up to 0.25 s for the first new one.
