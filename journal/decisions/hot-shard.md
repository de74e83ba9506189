# Moving a cluster at 19,250 writes per second

**Problem.** At 6b9752e `bench/move hot` did not finish in 200 s on an idle 32-core machine: `start --wait` took 58 to 117 s, and the cutover was still running after 39 to 103 s.

All figures below are from 0.5 GB on the same kind of machine while other work used it (load average 30 to 230). The same build varied eightfold within minutes, so only adjacent runs are compared.

## The load alone

| 4 shards, tmpfs, 4 s each, alternating | Writes/s | Mean write, read | Cores: backends, replication, routers, generator |
|---|---|---|---|
| Directly to the primaries, without the fence's trigger | 19,318, 19,287 | 2.0 to 2.3, 1.0 to 1.3 ms | 10.7, 4.7, 0, 4.4 |
| Through two routers | 16,442, 18,231, 15,753 | 11 to 13, 7 to 9 ms | 12.6, 3.7, 4.0, 2.7 |

So the load alone takes 23 of the 32 cores, and did not keep its rate through the routers. On disk, with more competition, it queued for 20 s before the move began.
Streaming adds about 5 cores at 8,000 changes/s, and 48 instances commit in smaller groups than 12. The generator is open-loop, so its backlog counts as waits of over 2 s.

| Suspect | Finding |
|---|---|
| The fence's cost per write | At 2,000 writes/s a backend needs 530 to 710 µs without the fence and 660 to 930 µs behind the router. The profile is flat, led by task switches and hash lookups. |
| Row locks and the fence's advisory locks | At most 8 of the hot shard's 96 sessions waited for a row, and none for a range. |
| The disk | 150 MB/s and 4,000 to 5,000 flushes/s at 0.2 ms each. Up to 43 sessions waited for `WALWrite` at times, but tmpfs saturated too. |
| The routers' connections | All 96 to the hot shard were open, and 84 may write, which allows 7.6 ms for each write. But about 60 were idle on the server's side, so the time is spent in the routers' run queues or in their admission. 112 for each router was inconclusive under competition. `--shard-connections` now sets the limit; the default stays. |
| The routers' garbage collection and raw socket calls | A collection every 1.5 s stopped a router for up to 14 ms. Runs with `GOGC=1000` and with ordinary calls were inconclusive. Unchanged. |

## The backfill

Under this load the feedback stayed at its floor of 8 MB/s for each host. One of three hosts has two of the four sources, so 2 GB take over two minutes, which matches the 117 s.
Meanwhile every change goes to an inbox on three replicas, faster than the rows are copied, and the drain that follows is not paced: it had the worst lag of the move, 2.0 s.

| Option | Judgement |
|---|---|
| A higher fixed floor | Harms small machines, and is still too low for some rate of writes. |
| A margin that grows with the noise of the probes | Helps only where the backfill is not the cause. Not built. |
| A floor at the rate at which the host fills inboxes | Chosen. The inboxes stay about as large as the tables, and more writes make the copy faster. An explicit `--min-rate` turns it off. |

A host uses the larger of what it sends to inboxes and what it stores in them, so hosts without the hot source speed up too. Below 8 MB/s of changes for each host nothing differs.
On disk, at 5,500 and 8,000 achieved changes/s, the backfill went from 17.4 to 40.5 MB/s and `start --wait` from 52 to 23 s (one run each, not adjacent).
An earlier run on tmpfs had reached 102 MB/s by feedback alone.

## The cutover

It finished in each of three saturated runs, in 9 to 13 s, with no failed cut and a longest pause of 404 ms. Batches stay near their minimum of 1/32, as intended at this write rate.
The stall at 6b9752e was not reproduced. Disk space is a candidate: a run of 70 s at under half of the rate left 13 GB, mostly WAL and dead rows on 60 instances,
so 200 s at the full rate with larger inboxes can fill 50 to 80 GB. An incomplete run now prints why the move is blocked.

## The lag

Steady lag was 255 to 307 ms (p50) where the achieved rate left a source under 100 changes per second and destination, which selects the send interval of 240 ms. The full rate is twice that threshold.
With 4 new shards and a quarter of the load, which has the same rate for each pair, it was 95 and 108 ms on ten saturated cores.
One slow sample of 250 ms was enough to select the long interval, just before the burst that follows a stall. A source now keeps the short one for 2 s. That change was not measured by itself.

## On an idle machine

The routers' run queues were [a matter of scheduling](scheduling.md). With that fixed, reads took 10 ms instead of 27 to 40 at p99, but the load still reached only about 13,000 writes/s, with 6 to 12 cores idle.

| Tried on the whole load, without a move | Write backlog after 12 s, p50 |
|---|---|
| Before; routers raised; with 4 threads | 2.9 to 4.0 s; 3.7 to 4.2 s; 3.2 to 5.1 s |
| WAL senders and receivers raised too | 3.9, 4.2 s |
| That and `wal_init_zero`, or `commit_delay = 300` | 3.2, 4.2 s; 3.6, 4.1 s |
| 112 connections for each router; tmpfs (shared, 1 GB) | 4.3 s; 3.6 s |

About 58 of the hot shard's 84 writing sessions wait for a commit, for 8 ms. Each commit wakes several processes, and every wake-up waits for a core on this kernel even while others are idle.
Once a write takes about 15 ms, the hottest rows queue too, and freezes time out behind them: one overloaded run rolled back 175 transactions to finish its cutover.
Committing several clients' writes in one transaction would remove most wake-ups. It is not built, because it changes `now()`, deferred constraints and deadlocks for the application.

The hot shard alone keeps 11,000 writes/s while it has recycled WAL segments. [measurements-0.1.0.md](../measurements/measurements-0.1.0.md) has those runs.
