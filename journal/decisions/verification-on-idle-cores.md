# Verification on the idle cores

**Problem.** At full size, with only the old key, the verification took 63 of 419 s. The new shards were done after about 9 s, most sources after 25 to 34 s, and two after 54 and 56 s: the largest, and one whose standby lost 38% of its CPU time.
Each source's second standby was 90% idle.

**Wrong guess.** I expected the throttle, because it had limited the earlier run's copy. It permitted 700 to 1,000 MB/s, of which the scans used 20 to 30.
All four goroutine dumps of scanning agents were in `sendBatches`: a scan stopped after every 8 MB of digests, until the slowest of 64 followers had committed them.
With one source scanning alone on one machine, that wait and the commit of its progress were half of each round.

| Option | Outcome |
|---|---|
| **Read the next rounds while earlier ones are stored** | Chosen. Up to four rounds, within the same memory budget. Each stores its progress only after the previous one has. |
| **Half as many sessions again on a second standby** | Chosen. Only digests cross the network, so the first standby's agent opens them, and one cursor serves both. A slow standby takes fewer chunks. |
| Divide the blocks between the agents of both standbys | Not built. It needs two cursors, a fixed division cannot follow a slow machine, and commits would have no standby with idle cores. |
| Overlap the copy | Not sound: a change that a stream loses after its row's digest would pass ([verification-before-each-cutover.md](verification-before-each-cutover.md)). It needs the scan for a newer `xmin` that is described there. |
| More parallel rechecks | Not tried. They all queue for the hot owner's eight sessions. |

Commits wait for the faster standby, which is now scanned too. So it gets a chunk only when the throttle has admitted one and every session of the first is busy.
The agent reports its host, and the shard then gets the margin of one that is not isolated. A lower rate idles the second standby first.
Attached shards keep one standby, because the throttle does not know their machines.

## Measurements

Four cores of a machine with a load average of 150 to 280; steal was 0 to 1.7 s in each run. tmpfs, 3 replicas, 2.5 ms of round trip, `commit_delay` of 10 ms, 100 updates/s. The variants alternated in one process.
In the first two rows the larger of two sources began its scan after all other shards had finished theirs, without the throttle.

| Seconds | Before | Overlapping rounds | And the second standby |
|---|---|---|---|
| That source's scan of 2 million narrow rows, 4 followers | 7.4, 4.7, 12.1 | 4.7, 4.1, 5.4 | |
| Its scan of 250,000 rows of 19 kB; each standby has one core | 4.3, 3.9, 3.9 | 3.4, 3.7, 4.0 | 2.8, 2.9, 3.8 |
| The writes' p50 / p99 meanwhile, ms | 30/150, 25/121, 25/106 | 26/89, 32/108, 32/136 | 30/138, 31/144, 35/146 |
| The same scan with rows of 3.3 kB, and 200 updates/s, which queued | 2.4, 2.5, 2.2 | 2.0, 2.2, 2.2 | 2.4, 1.7, 1.8 |
| A whole `verify` of those rows, default throttle, all on the same four cores | 7.6, 5.4, 5.8 | 6.4, 5.3, 6.0 | 6.7, 6.0, 6.4 |

About 0.6 s of each scan precede its first chunk or follow its last. Each p99 is of 270 to 430 writes.

**Cost.** Where the standbys share their cores, the second one gains nothing, and the last row lost 0.4 to 0.7 s.
A stopped session of the second standby delayed the end by 14 s, after which the first read its chunk.

**Not measured:** full size, sources that are bound by their disks, many small tables, and the throttle's reaction to a second standby on its own machine.

## What stands in the way

- CPU. With all shards on four cores, 4.5 million narrow rows took 55 CPU-seconds in 16 s before, and 60 in 18 s with overlapping rounds. Each row's two digests are written to three replicas.
- A follower stores its own digests and the sources' on one connection. At full size the sources stored almost nothing in the first 10 s, while the new shards scanned. A source now reads four rounds ahead of that.
- A scan has at most six sessions and three extra ones, whatever the cores.
- The comparison begins after the last scan, and took about 6 s at full size.
