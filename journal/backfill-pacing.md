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

**Open.** p99 under 10 ms is not reached on this machine, and the index builds and the verification are not paced. The probe sees only the source's host and its standbys.
