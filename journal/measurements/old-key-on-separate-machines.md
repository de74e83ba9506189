# Old-key traffic and the customer's width on separate machines

## Questions

On one 32-core machine, `bench unchanged` serves its 12,000 requests/s at 50% of the cutover with 26 cores busy, so requests queue for seconds. One machine cannot show whether that is the product or the 60 servers that share it.

1. With a machine for each old replica, does a move from 16 to 64 shards keep its promises and its latency under statements with only the old key?
2. Does a move from 64 to 256 shards of 3 replicas finish under 25 routers? One machine cannot run 960 servers.

## Machines

88 virtual machines with a round trip of 2 ms: 3 controllers, 48 hosts with 4 cores, 32 with 8, and 5 load machines with 8 cores, which also ran the routers. PostgreSQL 18, 3 replicas, `max_wal_size = 1GB`, default throttle.
Their cores were shared with other tenants: load machines showed up to 60% steal, and direct clients had a write p99 of 120 to 230 ms. So no run could meet 10 ms. Each run was made once.

## 16 to 64 shards, with only the old key

`bench full --separate-hosts --old-key-only`, with 10 routers. Latencies are the p99 of reads and writes, in ms.

| | 100 GB, 16,200 requests/s, bd47883 | 30 GB, 9,000 requests/s, with the raised walsender |
|---|---|---|
| Through the routers before the move, last 10 s | 37, 122 | 59, 153 |
| `preparing` | 13 s; 2,054, 635 | 12 s; about 150, 300 |
| `copying` | 164 s; 4,881, 635 | 35 s; 74 to 275, 204 to 367 |
| Verification | 43 s | 13 s |
| Cuts | **Stopped** after 145 s by the step's timeout, at 81 of 1,024 ranges | 99 s; median pause 680 ms. From `preparing` to the last cut, 166 s |
| After the last cut | | **A queue grew without a bound,** to 25 s before `retiring` |
| `retiring` | | **Stopped** after 170 s. It served 3,000 requests/s, with about 25 errors/s |
| Checker | Not run | Not run |

**My load was too high for the first run.** I had scaled it from an earlier run, and the hot primary was 99% busy, with 400 backends on 4 cores. That showed why an overloaded cluster does not cut:
its walsender had run for 13 s and waited 223 s for a core, so no barrier arrived within 500 ms, and no range moved for 100 s.
I raised that process's priority by hand. The lag fell from 4.4 to 0.5 s within 10 s, and the next 49 ranges moved in 30 s. Agents now do that. In the second run the lag during the cuts stayed under 0.8 s, but its load was lower too.

**The second run found an outage that is not fixed.** The plan spreads each whale over most of the new shards, and a router tries at most 20 of them for a row. Beyond that, a point statement is a fan-out.
In `retiring`, one shard had 122 backends that had waited up to 8 s for the router's next message of such a read, and these kept the move's DDL from its locks.
The load machines' steal time and the pools' burst limit of that phase probably both contributed; I did not separate them. `--lookup id` should avoid those fan-outs, and was not tried.
Writes waited up to 13 s during the cuts and 81 s afterwards, including their time in the generator's queue.

## 64 to 256 shards

`bench wide` with 1 GB and 25 routers, on all 80 hosts. Statements carry both keys, except for 0.3%. No fault was injected.

Under 18,000 requests/s, the new shards started in 68 s, and then **`preparing` did not end in the 85 s until I stopped it.** The fence's DDL timed out behind transactions that had been open for about 4 s, and writes waited up to 12.6 s.
By reading: about 6 writes a second run on all 64 shards, and each is delayed on every shard where DDL waits, so they outlast the DDL's longest lock timeout of 0.7 s. Fencing a few shards at a time could end that, and is not built.

Under the benchmark's own 5,400 requests/s, the move finished in 174 s, without 51 s for the start of the 768 new servers. The plan had said 30 s. It had the larger batches that [were removed](../decisions/wide-moves.md).

| Phase | Planning | Preparing | Copying | Reversing | Checks, verification | Cuts |
|---|---|---|---|---|---|---|
| Seconds | 24.5 | 18.5 | 27.9 | 6.0 | 10.7, 7.5 | 68.1 |
| Read and write p99, ms | 58, 117 | 244, 541 | 2,968, 4,040 | 1,065, 1,464 | Up to 1,326 and 2,881 | 31,067, 32,978 |

The checker found no lost, duplicated or stale row in 1,576,537 requests, but **failed the run** for 47 client errors and 23,307 writes that waited over 2 s, up to 79 s. The median pause of a range was 733 ms.
The errors that it printed were statements without a key, which run on up to 320 shards. The median request took 18 and 35 ms, so the queue belonged to some of the clients: one load machine lost 5.6 of its 8 cores to other tenants,
and a plain TCP echo to any machine had a p99 of about 300 ms from `copying` on. I did not separate those causes from the product's.

## Not run

200 GB, 100,000 requests/s, the loss of a failure domain or of the hot primary, and an abort. The loads above already saturated these machines.
