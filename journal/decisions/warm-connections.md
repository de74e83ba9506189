# Cold connections at a cut

**Problem.** In a first cutover 58% of the requests took over 10 ms, and 6% in a second one. A move of 15 s may delay only 150 of its writes that much.

All runs are `bench/move peer` with 100 or 200 MB on tmpfs, on a virtual machine with a load average of 30 to 230. Trust the counts more than the latencies.

## Cause

With every statement logged (4 to 8 shards, 1,000 + 5,000 requests per second), the new shards got 255 connections and 3,646 `Parse` messages in the 3 s after the first cut.
The three connections kept for each shard were too few and too cold: requests queued, each waiter opened another cold connection, and that lengthened the queue.

| Median server time, ms | First on a connection | After the sixth | First, with the warm-up |
|---|---|---|---|
| Point read: parse, plan, execute | 0.73, 1.55, 1.81 | 0, 0.10, 0.18 | 0, a cached plan, 0.71 |
| `UPDATE`: parse, plan, execute | 0.15, 0.13, 0.70 | 0, 0.01, 0.28 | 0, a cached plan, 0.53 |
| `INSERT`: parse, plan, execute | 0.13, 0.08, 3.6 | 0, 0.02, 0.51 | 0, a cached plan, 3.4 |

The first `INSERT` compiles four triggers and plans their queries. PostgreSQL compiles a trigger function only when it fires, and a write that is rolled back still
advances sequences, locks follower rows and runs the application's triggers. So that cost remains. Cold data pages were not measured.

## What each change gains

Ten reserved cores, 2 replicas, 1,000 + 2,500 requests per second. Counts run from the start of the cutover to 1 s after it.

| | New connections | Writes over 10 ms | Second round, noisier |
|---|---|---|---|
| Before | 167 | 960 | 351, 1,698 |
| Connections by share of the traffic, opened in advance but not warmed, and one handshake at a time | 53 | 763 | 65, 1,437 |
| Also compiled functions, planned statements and the OID map | 5 | 178 | 124, 5,000, with 31% of the requests slow before the cutover began |

With 500 + 2,000 requests per second and the first version of the warm-up, the cutover delayed 0.6% and 16% of the requests, against 6.7% and 19% before.

## Not kept

| Idea | Finding |
|---|---|
| One handshake at a time while a pool's connections circulate (commit f46a52c) | It cut the connections at a router's start from 191 to 63, but the pool then grew during the move: 718 slow writes before the cutover and 299 in it, against 516 and 118 without the limit. That is one pair of runs; four more against the earlier code point the same way before the cutover, but also differ in the warm-up. It later returned for pools with 8 or more busy connections: see [separate-machines.md](../measurements/separate-machines.md#latency). |
| Opening every connection at the start of the copy | It added to the worst burst of the move. The pool now waits 1 s and opens one for each shard at a time. Not measured alone. |
| Planning while `reversing` | The identity indexes of the new shards then invalidated the plans. |
| Planning every sampled statement, on the serving shards too | Most forms belonged to fan-outs, which are 0.3% of the requests, and the work competed with verification. |

## A server that lacks CPU

After a restart of the cluster, 90 clients made two routers open over 200 backends in 3 s, and writes waited over 2 s. A new backend costs about 50 ms of CPU until its first write has ended.
A pool grew slowly only from 8 connections on, and only if one was released every 50 ms, which a saturated server misses. So the slowness opened more connections.

A pool now also opens one at a time if its last login took 50 ms longer than eight round trips, and a connection was released within four times that delay.
The login has no commit, so slow standbys do not count, and the TCP handshake gives the round trip, so a distant server keeps the doubling. So do connections that are blocked.

One router, five restarted shards, 90 pgbench clients at 450 statements per second for 3 s, a third of them inserts. Three shared cores, load average 100 to 120, five alternating runs each:

| | Backends | Mean latency | Maximum |
|---|---|---|---|
| Before | 63 to 83 | 124 to 482 ms | 1.15 to 1.84 s |
| After | 36 to 50 | 27 to 68 ms | 0.57 to 0.82 s |

A request on an open connection has no new step. A comparison with the whole restart test, at a load average of 250, failed with both builds and showed nothing.

## The start of a move

With 4 to 4 shards and 1,000 + 1,000 requests per second, the fence's DDL delayed 16 writes by over 10 ms. The first 180 ms of the copy delayed 92: the readers, the slots,
the build of an identity index and two `ALTER TABLE ... REPLICA IDENTITY` all start then. Lock waits and CPU dominate, and busy connections plan again within milliseconds, so nothing is warmed for it.

## Writes without a move

Of the slowest 1% of 5,000 writes, 50 of 51 were the workload's transaction: p50 4.4 ms, against 1.7 to 2.2 ms for the single statements.
It is interactive, not a pipeline: the router answers `BEGIN` itself, and each of the three statements and the `COMMIT` takes exactly one round trip to the shard, with one commit in all.
So no round trip or commit can be removed, and sending pipelines together would gain nothing here. The router's added statements take about 0.3 ms of it. Nothing was changed.
