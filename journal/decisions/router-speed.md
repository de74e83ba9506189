# The router's CPU time and latency

**Goal.** 100,000 prepared point reads per second and core, at most 0.15 ms added at p50 and 1 ms at p99, literals within 2x, under 256 MB with 1,000 clients.

All figures are from `bench/router` on ten reserved cores of a 32-core VM whose other cores were overloaded, with one replica on tmpfs and runs of 2 s.
The same binary varied by up to 2x between minutes, so only figures from adjacent runs are compared. "1 core" is `GOMAXPROCS=1`.

## Roofline

A proxy must read each request from its client's socket and write the reply to it. In a profile of the final design on one core (18.9 µs for each read),
that one `sendto` is 10.7 µs, of which 4.7 µs wake the client, and the client's socket is read in 2.5 µs. So on this VM no proxy that makes these two calls exceeds
about 75,000 reads per CPU-second, and the goal of 10 µs is below the roofline. The rest is the batch's round trip (2.7 µs), the scheduler (0.8) and routing (0.8).
PgBouncer 1.18, with two writes for each read, needs 54 to 74 µs.

Before, writes were 58% of the router's time, and the one to the shard was the larger. Routing and acquiring a connection were 3% each, so they were left alone.

## What each change gains by itself

| Change | Measured | Before | After |
|---|---|---|---|
| Socket calls without the scheduler's handoff | µs for each read, 1 core, saturated | 74 | 56 |
| | the same at 5,000 reads/s | 132 | 83 |
| | with all cores | no difference beyond the noise | |
| Batches of point reads | µs for each read, 1 core | 56 | 19 to 26 |
| | ten cores | 56 | 51 |
| | PostgreSQL's µs for each read | 90 | 26 |
| | reads/s with 1,000 clients | 36,000 | 119,000 |
| Restarting a held request's backoff when the map changes | median delay after the owner has opened, 30 ms freeze, 41 cuts, shared cores | 12.5 ms | 3.2 ms |
| One write assertion for each transaction and range | PostgreSQL's time for that assertion, pipelined, shared cores | 28 µs for each later write | 0 |
| Warming the planner's caches before a cut | first write on a connection, median of 7, shared cores | 3.6 ms | 2.3 ms |
| No loop over the ranges while none has moved | routing by the old key, 4,096 ranges, shared cores | 205 µs, 50 kB | 3.9 µs, 0.5 kB |
| COPY text in runs of ordinary bytes | router's µs for each row of `COPY TO`, 1 shard | 2.3 | 1.1 |
| | of `COPY FROM` | 12.4 | 6.4 |
| The tenant comes from routing, which hashes the key anyway | share of a point read's samples in the separate call, 1 core; some were cache misses that routing now takes | 3.1% | 0 |

## Batches

| Option | Verdict |
|---|---|
| A few shared connections for each shard, with a `Sync` after every read | PostgreSQL still writes once for each read, and a blocked read needs its own recovery of the pipeline. Not built. |
| **One implicit transaction of several sessions' reads on an ordinary pooled connection** | Chosen. One write each way, and one transaction. Anything but a valid answer sends the read down the ordinary path, so cancellation, errors, holds and failover need no second implementation. |

Which statements may join is decided from the text, not from measured times: a time measured in the router includes the network and its own run queue, and says nothing of the next parameter.
For the same reason the size of a batch follows the time that the shard itself reports in every sixteenth batch.

| When does a read wait? | 4 shards, 1 core: µs for each read | reads/s |
|---|---|---|
| Two round trips in flight, and a mean arrival interval under 100 µs (commit 7668e22) | 62, 72 | 13,100, 12,400 |
| **Two round trips and six reads in flight** | 37, 31 | 26,100, 31,400 |

The first rule had two stable states: a saturated router that did not batch was too slow to see the rate at which it would.

| Time on the shard for one batch | Literals, reads/s | Prepared, 1 core, µs |
|---|---|---|
| 0.5 ms | 26,500, 29,700 | 29, 26 |
| 2 ms | 19,300, 23,600 | 30, 23 |

Large batches leave the shard's other cores idle. 1 ms lies between them. With 64 clients on one shard the rate is that of a few backends, so it does not rise: 52,900 against 53,300 reads/s without batches, and 22,700 against 26,500 in a noisier minute.

## Result

One run of the whole benchmark at commit 04a1e00, on one shard unless stated. The ranges are over the three runs with the final rule for batches.

| | PostgreSQL | PgBouncer | Router | Router, 1 core |
|---|---|---|---|---|
| Prepared reads per proxy CPU-second | | 19,200 | 18,900 (16,800 to 18,900) | 39,200 (38,900 to 43,500) |
| The same on 4 shards | | | 15,200 (to 18,800) | 20,200 (to 32,000) |
| With literals | | 13,600 | 12,300 | 26,900 |
| PostgreSQL's µs for each read | 55 | 84 | 34 | 37 |
| p50 and p99 at 5,000 reads/s, µs | 231, 517 | +165, +802 | +138, +443 | +116, +800 |
| Proxy's and PostgreSQL's µs for each write | 0, 130 | 57, 162 | 91, 240 | |
| Peak memory with 1,000 clients | | | 76 MB; 205 MB if each reads 1,000 rows at a time | |

An earlier, noisier run added 216 µs at p50, and PgBouncer 115 µs.

| 32,000 rows | PostgreSQL | Router, 1 shard | 4 shards | 64 shards |
|---|---|---|---|---|
| One row without a key, p50 ms | 0.12 | 0.27 | 0.54 | 4.5 |
| All rows, p50 ms | 28 | 20 | 20 | 22 |
| All rows sorted, p50 ms | 39 | 34 | 23 | 32 |
| `COPY TO`, rows/s | 983,000 | 1,026,000 | 979,000 | 919,000 |
| `COPY FROM`, rows/s | 320,000 | 129,000 | 103,000 | 104,000 |

The direct client decrypts TLS itself, which the router's client does not. `COPY FROM` was the worst gap, and [has since changed](copy-through-the-router.md#speed).
A later profile found 67% of a point read and 63% of a write in system calls, and at most 7% in routing.

## Not kept

| Idea | Finding |
|---|---|
| Fewer processors by default, or a number that follows the load | With 1, 2, 4 and 10 processors a read costs 26, 35, 41 and 45 µs and a write 53, 61, 68 and 88 µs: Go wakes an idle thread for each ready goroutine. But on cores that others also use, 5,000 reads/s had a mean latency of 19 ms with one processor, 11 ms with two and 1 ms with all. A move makes hosts busy, so the default stays. |
| The read assertion as a sub-select of the state table instead of a function | Saves 6 of its 26 µs, and needs a text for each kind of destination. |
| Removing the commit guard | It costs 7 µs of a write's 160. |
| Skipping the read that finds no data | About 3% by the profile, and Go's poller would lose a wake-up. Not built. |
| A Unix socket without TLS | TLS is 2% of the router's time and 6% of a backend's. It would help only where routers and shards share a host. Not built. |
| `io_uring` for the clients' sockets | Saves the entry to the kernel, not the TCP stack and the wake-up. Not built. |
| Sending a pipeline's statements, or its last one and the commit, together | Each result can require a retry behind a savepoint, a lookup entry or a row move before the next statement. Not built: a pipeline of `n` writes takes `n + 1` round trips. |

**Wrong guess.** That fenced statements were planned again and again, since a backend's profile is led by catalog cache lookups. `log_planner_stats` showed 83 plans in 3,000 requests while streaming,
and 209 with half of the ranges moved. A backend that wakes for one statement runs with cold CPU caches: a read costs it a quarter as much inside a batch.
