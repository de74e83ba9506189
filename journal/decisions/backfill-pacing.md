# Pacing the backfill and the start of new shards

**Problem.** The first full runs kept every row but broke the 2 s bound on a write's wait, with no cut longer than 0.15 s.
The machine is a 32-core virtual machine with one disk queue, on a host that it shares; "host wait" below is the time for which its cores were runnable but not running.

| Run (1,000 writes/s + 5,000 reads/s, 3 replicas, one run each) | Copy | Write p99 during | Slowest write | Host wait |
|---|---|---|---|---|
| 4 to 8, 1 GB, no pacing | about 14 s | 14.6 s | 14.7 s | 641 s |
| with pacing | 27.0 s | 66 ms | 156 ms | 131 s |
| no pacing, `backend_flush_after = 256kB`, `wal_init_zero = off` | 4.1 s | 293 ms | 684 ms | 12 s |
| with pacing and those settings | 19.3 s | 20 ms | 751 ms (while the new shards started) | 57 s |
| 16 to 64, 2 GB, 900 + 4,500, no pacing | | | 51.9 s | 747 s |
| with pacing | | | 70.7 s | 1,828 s |

The host wait differs fiftyfold between runs, so only large differences mean anything. Three causes were separated:

1. **The load generator was not open-loop.** With 18 write connections it saturated at a latency of 20 ms, and its own queue made the tens of seconds.
   That was the wrong guess that cost the most: pacing was written to fix it, and did not.
2. **Starting 192 instances flushed the disk once per file**, over 100,000 times, while the old shards' commits waited in the same queue.
   `syncfs` flushes once per instance. Provisioning fell from 43 s to 16 s, on a busier machine.
3. **The copy itself.** At full speed, 250 MB/s became 2.6 GB/s of page cache writes and the write p99 rose from 7 ms to 293 ms. Pacing holds it to 20 ms at a fifth of the speed.

**The signal.** Routers know the foreground latency, but would have to report it to every agent. An agent can measure nearly the same thing alone: it times a quorum commit on
a shard that it is reading, 40 times a second. The rate falls by 20% in each 100 ms whose slowest probe exceeds the best recent one by 6 ms (or by 100%, on slow disks), and otherwise rises by 6%.
A fixed threshold would pin a machine with slow disks to the floor.

**Where to wait.** The first version waited for a whole 8 MB chunk in 1 MB steps. All of a host's workers then finished together and released a burst of 96 MB.
Waiting before each destination's piece is smooth, but made every 128 kB piece its own commit on three disks, so the loader now waits up to 200 ms for 4 MB.

**Fewer copies at once.** Each agent copied 8 data directories at a time on 32 cores. With 2, the write p99 while the new shards start fell from 183 to 479 ms to 149 to 223 ms
(three alternating runs each, with other changes in between), and starting them took no longer: 11.9 to 15.4 s against 10.8 to 19.9 s.

## The second controller

The controller above sat at its floor nearly everywhere: on one machine at 24 to 47 MB/s in all, and on virtual machines whose bare write p99 is 30 ms at 8 MB/s for each host.
The slowest of four probes mostly measures a tail that the backfill does not cause, and the best recent interval is an outlier in the other direction.

| Option | Outcome |
|---|---|
| Count probes above 10 ms, and aim at 1% | Needs hundreds of probes for one decision, and is always at the floor where bare PostgreSQL misses 10 ms. Not built. |
| The routers' p99 | The right quantity, but seconds late, and it must travel to every agent. Not built. |
| Mean of the probes against the best recent interval | The baseline creeps up by one margin whenever its window has passed under load. |
| Treat any interval at the floor as the baseline | With hosts that share a disk, one host's floor is another's load, so they raise each other's baselines. |
| Mean against quiet intervals that the wall clock aligns on all hosts | Chosen. It costs 4% of the time. |

**Write size.** Four files took an 8 kB write and `fdatasync` every 3 ms while 24 others took the bulk writes, each followed by `fdatasync` (2 s each, one run):

| Bulk writes | MB/s | Small write p50, p99 |
|---|---|---|
| None | 0 | 0.6, 1.1 ms |
| 256 kB | 500 | 0.6, 1.6 ms |
| 256 kB | 1,000 | 1.1, 6.0 ms |
| 4 MB | 540 | 0.7, 10.8 ms |
| 4 MB | 1,030 | 1.3, 19.6 ms |
| 4 MB, unpaced | 1,440 | 45, 85 ms |

So the loader's 4 MB commits were wrong for this disk. They became 192 kB, which was wrong for virtual machines, where a quorum commit costs 2.5 ms of CPU whatever its size.
The loader now starts a commit every eight times its own fastest one, which gives small batches where commits are cheap.

**A wrong guess.** In that test, small writes to a sparse file took 2.8 ms at p50 under load, against 1.1 ms to a preallocated one, so I expected `wal_init_zero = on` on the serving shards to help.
In three alternating 4-to-8 moves it changed nothing: write p99 6.8 to 8.7 ms without a move and 16 to 89 ms with one, against 7.0 to 7.3 and 16 to 24 ms. The setting stays off.

**Verification** was one unpaced statement for each shard, and on virtual machines had the worst latency of the move. It now reads 16 MB chunks through the same pacer.

## One loop for the cluster

With a controller on each of 16 source hosts, the sources had read from 1.2 to 11.9 GB after 83 s, on equal hardware. Three causes:

- Five probes in an interval have a noise of several margins, and the error was clamped in one direction only, which biased the rate down.
- A host's latency comes mostly from other hosts' rows. Its own rate is a weak lever, so nothing pulls it back, and a host with a high baseline takes everyone's margin.
- The source with twice the data ran alone for the second half of the copy.

The leading controller now pools the probes of all hosts, sets one rate, and divides it by remaining bytes. It also announces the quiet intervals, so the wall clock is no longer needed.
The price is one request for each host and interval while something is copied, and the floor while no controller leads.
In a simulation of 16 hosts whose noise is three margins, the rate stays within 25% of the one that uses the margin exactly.

## The scheduler, a wrong guess

Reads also slow down during the copy, although they need no disk, so I suspected that they wait behind the bulk processes for a core.
With `SCHED_BATCH` and a 30 ms slice on all of those, the write p99 of a 4-to-8 move at 72 MB/s was 14.9, 36.2 and 18.3 ms, against 18.6, 13.3 and 18.6 ms. It is not built.
On tmpfs the same moves had 9.2, 9.2 and 9.5 ms, so the disk makes the difference.

`backend_flush_after = 0` wrote 9.3 instead of 12.8 GB during an unthrottled 2 GB move (141, 159 and 93 MB/s against 97, 128 and 113). It only defers those writes to the kernel's bursts,
which in longer moves caused the stalls above, so the setting stays.

## A window of commits

After a source's machine was lost, its shard once stalled for 33 s ([scale.md](../measurements/scale.md), run 19). I blamed the unpaced base backups, which was a **wrong guess**.
Run 26 repeated the stall, for 37 s, and `pg_waldump` showed that 99.9% of the WAL was `FPI_FOR_HINT`: the backfill had reached the quarter of the table that was not all-visible,
and with data checksums its first hint bit logs each page. That made 45 MB/s, of which the only standby received 25 on a busy link, so the backlog grew to 450 MB.
Any table with many recent writes can do that, also without a failover. With the backfill finished, the base backup alone ran at 65 MB/s with a write p99 of 45 ms, so it stays unpaced.

| Option | Outcome |
|---|---|
| Let the feedback go below `--min-rate` | It probes one shard of each host, and verification reads at 16 times the default floor. Not built. |
| Pause while a probe commit is overdue | Needs a threshold in time, and probes on every shard. Not built. |
| Read at most 32 MB ahead of a quorum commit, for each shard | Chosen. No timer, and one commit for each 8 MB. The same fault had a slowest write of 0.58 s during the same flood of WAL (run 28). |

The failover itself took 3.8 s in run 26, and writes waited 4.5 s. The standby needed 1.3 s to connect to the new primary, apparently a lost SYN on links that the backfill kept full.
Hosts now drop to 8 MB/s for 3 s when a term rises. The slowest write of run 28 took 2.2 s; that is one failover each, so chance may be part of it.

## Workers in lockstep, and the gain

A source's six workers took turns for each piece, so they finished together and then read six chunks at once: 96 MB with 64 destinations. They now deliver one chunk at a time, and start one by one.
With a gain of 0.1, the rate of four noisy hosts moved between 7 and 81 MB/s within seconds, so the gain now decays to 0.025. Run 27 tried both in turn,
but the median read drifted between 3.5 and 8 ms meanwhile, so **their separate gains are unknown**. `SCHED_IDLE` for the new shards' processes changed nothing measurable.

On 12 hosts, the write p99 was about 30 ms without a move and with the tail alone, 32 ms at 32 MB/s in all, and 37 to 50 ms at 100 MB/s.
So 1.25 times the baseline would allow about 5 MB/s for each host, and 200 GB would take over 12 minutes on 54 of them.

## A biased baseline

On an overloaded machine, a 0.3 GB `peer` move copied at about the floor, although the write p99 was 72 ms before it and 64 ms in the copy.
The baseline omitted the slowest quiet interval, and the busy intervals omitted none. So the usual stalls of a noisy host counted against the backfill.

The variants were compared only in a simulation: three hosts, lognormal latencies with a part that all probes of an interval share, and a copy that adds one margin at 240 MB/s above the floor.
The right rate is then 264 MB/s, or 576 for a harmless copy. Cells are the median MB/s of 200 seeds (20 for the chosen variant's long runs), for the first 15 s and for 300 s. The noise levels are guesses.

| Each variant alone | Quiet | Moderate noise | Heavy noise | Heavy noise, harmless copy |
|---|---|---|---|---|
| Before | 235, 268 | 141, 204 | 68, 156 | 146, 381 |
| **Cap the slowest at three margins above the next** | 244, 277 | 216, 265 | 167, 257 | 420, 514 |
| Measure the baseline again after 0.5 s at the floor | 235 | 150, 206 | 174, 212 | 333, 452 |
| Add the baseline's standard error to the margin, which overshoots | 247 | 240, 317 | 220, 339 | 460, 558 |
| More quiet intervals while that error is high | 235 | 147, 152 | 101, 112 | 231, 368 |

The gain is a part of the margin that was unused, so noisy hosts get that much more latency. Under heavy noise, a tenth of the seeds still stay near the floor for the first 15 s.
[Real moves](../measurements/peer-on-tmpfs.md) show no change on a quiet host. On a noisy one they agree, without isolating the gain.
