# The speed of the copy

**Problem.** The target is twice the rate of native logical replication (233 to 326 MB/s on this kind of machine) for 2 GB of incompressible rows from 4 to 8 shards of 3 replicas, with a write p99 under 10 ms.
All 36 instances share one disk. [backfill-pacing.md](backfill-pacing.md) has the latency side.

## The roofline

The disk takes 1.15 GB/s of synced 256 kB writes and 1.44 GB/s of 4 MB ones, and about 0.5 GB/s before a small commit slows down.

| Bytes written per logical byte | When | Unthrottled | Without slowing commits |
|---|---|---|---|
| 3.3 | Only the WAL of three replicas reaches the disk during the move | 350 to 440 MB/s | 150 MB/s |
| 6.6 | The data pages do too, as in any move that is larger than memory | 175 to 220 MB/s | 75 MB/s |

Twice the peer is therefore above what this disk can make durable, before any verification. The peer itself leaves its data pages in 1 GB of shared buffers for each instance.
Unthrottled backfills ran at 156 to 244 MB/s with 6.3 to 6.4 bytes per byte, which is the second row.

## Streaming to the standbys, or cloning them afterwards

Commit `582156f` has the script: 500 MB into one primary with two standbys, three alternating runs, on a busy machine. The bytes include a final flush of everything.

| Strategy | Durable on three replicas after | Bytes per byte | A crash of the primary loses |
|---|---|---|---|
| Stream to the standbys | 5.4, 4.6, 4.9 s | 7.1 to 7.6 | One batch |
| Load with WAL, then clone | 8.2, 8.6, 7.6 s | 5.2 to 5.3 | One batch, but the loss of its machine everything |
| `wal_level = minimal`, restart, then clone | 6.4, 5.9, 5.8 s | 4.2 to 4.3 | Everything, so every source is read again |

Streaming stays. I had expected the unlogged load to win, but the clone cannot start before the load ends, while the standbys receive in parallel with it.
It does write 40% less, so with many shards on one saturated disk, where the stages of different shards overlap, it could win by that much. It would give up the resumable copy and the replicated inbox.

## CPU

2 GB of text rows, unthrottled, no load, on ten cores of a busy machine, one run each. The seconds are inflated by about two.

| CPU-seconds | Agents | Load | Verify | Replay | WAL shipping | Copy out | Controllers | Other PostgreSQL |
|---|---|---|---|---|---|---|---|---|
| Before | 34 | 17 | 13 | 8 | 6 | 3 | 6 | 14 |
| After | 19 | 17 | 14 | 10 | 4 | 5 | 6 | 15 |

The change was a Unix socket without TLS to the local instance, pooled pieces, a smaller budget and `GOGC = 400`; they were measured only together. Garbage collection had been a fifth of the agents' time,
because their heap sat at its limit. One system call for each gRPC write came later and was not measured alone. What remains in the agent is mostly the kernel, copies and AES for the shuffle.
The last two columns do not depend on the data: probes, status requests and over 500 process starts.

| Not built | Reason |
|---|---|
| Checksums during the copy | They would save half of the verification's CPU but little of its time, since both sides are scanned in parallel. A row that changes later needs its old hash, which the log does not have. |
| `COPY FREEZE` | Needs one transaction for a table. A vacuum behind the loader avoids the same full-page images, which had been 56% of a target's WAL in a 200 GB move. |
| Reading from the standbys | On one machine it shares the disk and cores. A slot's snapshot can be imported only on its own server. |
| Indexes during the copy | They take under a tenth of the move with wide rows. |

## The agents' memory

Unthrottled moves to 64 shards took an agent to 588 MB, although it has at most 96 MB of rows in flight. A heap profile showed two pools that round up.
gRPC's has no size between 32 kB and 1 MB, and `pool.Buffer` quadruples a full piece. The live heap then exceeded `GOMEMLIMIT`, where the collector runs continuously.

| 2 GB from 16 to 64 shards, one run each on a busy machine | Pieces | gRPC's buffers | Live heap | Resident |
|---|---|---|---|---|
| Before | 291 to 320 MB | 138 to 260 MB | 498 to 639 MB | 497 MB |
| Pieces double from 32 kB, and gRPC has every power of two | 145 to 203 | 81 to 160 | 319 to 416 | 454 |
| Also a retry buffer of 16 kB instead of 256 kB (not kept: within the noise) | 133 to 191 | 44 to 170 | 301 to 407 | 446 |

On idle machines, though not the same one, the agents' CPU-seconds per GB then fell from 31 to 11 with 64 new shards, and from about 12 to 8 with eight. Their peak was 477 MB.

## Fixed costs

An empty move from 4 to 8 shards took 4.5 s. Twice a source learned only at its next poll, a second later, that its destinations were ready. The controller now probes as soon as the indexes exist: 2.3 s.
