# The move on separate machines: bound by each shard's WAL connection

**Goal.** Twice native logical replication's rate for 20 GB from 4 to 16 shards, with verification. **It is missed: five pairs gave 0.97 to 1.66 times its rate.**
The goal of 150 s for 200 GB is met in one run, but no run keeps the latency limit. docs/performance.md has the machines and the final runs.

| Build | Seconds | Copy with indexes, verification | Bytes written per byte | Read and write p99 during, ms |
|---|---|---|---|---|
| `af9d68d`, default | 126 | 82, 32 | 13.2 | 37, 50 |
| `af9d68d`, `--min-rate unlimited` | 112 | 86, 18 | 13.5 | 1,667, 132 |
| `c6a088a` and `wal_init_zero = off` | 89, 103, 124 | 62, 14; 73, 19; 98, 17 | 9.2, 9.2, 9.3 | 31, 42; 98, 69; 52, 46 |
| Native, after each of those three | 78, 76, 98 | 76, 74, 68; none | 8.9, 8.2, 11.3 | 8,522, 254; 12,192, 343; 6,984, 323 |
| **New machines:** `27db85c` | 96; no cutover | 65, 15; 54 | 9.0, 8.2 | 694, 96; 1,131, 81 |
| Also spread replication links | No cutover | 71 | 8.2 | 510, 75 |
| Also read batches that grow under overload | No cutover | 47 | | Report interrupted |
| Also eviction from the page cache: by a script, by the agent, and unthrottled | No cutover | 45, 45, 40 | 8.0 in the first | 164, 208; 25, 72 |
| `04e1457`: also a vacuum after 32 MB | 74 | 44, 15 | 8.5 | 1,274, 179 |
| `3cfa620`: also verification behind the copy | 68 | 46, 3 | 8.4 | 28, 76 |
| `d1d9115`: also paced growth of the pools | 58, 83, 74 | 45, 4; 66, 3; 42, 5 | 8.4, 8.3, 8.8 | 25, 73; 35, 95; 20, 48 |
| Native: before `04e1457`, and after each of those three | 99; 97, 84, 94 | | 12.3; 8.1, 11.5, 12.4 | 9,507 to 46,254, 252 to 890 |
| `d1d9115`, attached | 59, 85 | 41, 5; 67, 5 | 9.0, 9.0 | 20, 58; 14, 40 |
| Native, after each of those two | 82, 83 | | 7.8, 8.0 | 23,280, 598; 21,286, 723 |

Runs of one build differ by 24 s, so no single row proves a gain in the copy. I did not sample the two copies of 66 and 67 s.
The clock also waits for the slower standby of each new shard, which took 7 s more in the run of 68 s and 17 s more in the last one of 74 s.

The checker failed that last run for 62 writes that waited up to 4.4 s. The three that it printed were sent after the move, while the benchmark stopped its load, and no phase of the move had such a wait.
I infer that the copy of one generator's history stalled the process while the other still ran. It now stops both first.
A first native run never finished, because instances that were cloned from one template shared a system identifier.

## What I guessed, and what it was

- **The throttle, and a single loading connection.** Four connections were already in the first run, and removing the throttle changed nothing.
- **The disks.** Each new host wrote 230 to 245 MB/s either way, so I concluded that they were saturated, and planned to load without WAL or without `fsync`.
  I had not measured them. They were 15 to 40% busy, and take 1.7 GB/s of direct writes, or 430 to 480 MB/s of synchronous appends.
- **13 bytes per byte.** A new shard recycles no segment until it has written `max_wal_size`, so without `wal_init_zero = off` it wrote all its WAL twice.
- **New memory.** These machines pay 5 to 6 CPU-s/GB for the first write to a page of memory, against 0.7 to 1.6 for a page that was just freed. The load touched about 9 bytes for each byte.
  Agents now drop the WAL and the standbys' tables from the page cache. PostgreSQL's CPU time fell from 2,235 and 2,245 s to 1,636 and 1,382 s, partly because the runs were shorter. Attached shards do not get this.
- **One TCP connection** carried 52 to 75 MB/s between 9 of 12 pairs of hosts, and four about twice that. Physical replication has one for each standby, and reached 26 to 50 MB/s on busy hosts.
  The groups were placed on four triples of hosts, so two primaries shared both links. Spreading them showed no gain in its one run, in which one slow host set the pace.

## Roofline

A new shard writes 1.5 GB of WAL. At 55 MB/s that takes 27 s, and the slowest of 16 links needs about 40 s. Planning, preparation, indexes, the end of the verification and the cuts add 18 s.
Twice native is 41 to 48 s, so it needs the best link's rate on every shard.

| Design | Verdict |
|---|---|
| Send the WAL over several connections, through the agents | Not built. It could halve the copy here, but reference writes would depend on two more processes. 40 TB in 2 hours need only 26 MB/s of WAL for each shard. |
| Load without WAL, and clone the standbys afterwards | Not built. Load and clone are serial, and a crash would repeat a shard's whole copy. |
| Throttle: no feedback if the move shares no machine with a serving quorum | Cannot see a shared disk array or link. |
| **Throttle: a margin of twice the baseline in that case** | Chosen: the verification went from 32 s to 14 to 19 s. An explicit `--latency-margin` keeps the strict loop. |

## Latency

The hot primary has 2.7 of 4 cores busy under direct clients, with a write p99 of 23 to 63 ms, and 3.3 during a move. Any short stall there sustained itself in two ways:

| Feedback | Before | Change | After |
|---|---|---|---|
| A read batch that timed out in the pool's queue stopped batching for 1 s, and the single reads kept the queue full | The move's DDL delayed reads by 0.3 to 1.4 s, for 10 to 25 s | Batches go first, stay open until they have a connection, and grow with the round trip | Up to 0.9 s in one run and 0.5 s in the others, for one or two samples of 3 s |
| Each queued request opened a connection, once the [burst limit](scale.md) ended with the copy | Reads waited up to 2.1 s after the copy | One handshake at a time while 8 or more connections circulate | Up to 0.2 s. Not measured alone: the run before it, with cheaper catalog checks, had 0.26 s |

What remains is the write p99 of 83 to 158 ms in phase `preparing`, the cuts, and the decoding's 0.3 cores on a primary that is already 75% busy.

## 200 GB from 16 to 64 shards

One run of `7121548`, with compressible rows: 130 s, of which planning 7, preparation 3, copy 88, indexes and inboxes 14, verification 11 and cuts 6.
The copy began at 4 GB/s, and the largest source (24 GB) set its end. The verification of `retire` took 117 s; the largest source's disks reached their reserve during it.
