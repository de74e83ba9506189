# What the speed changes up to d250a00e gained on one machine

An idle machine with 32 cores (a virtual machine with AMD EPYC and 128 GiB) and a tmpfs. Its host has other tenants.
In each of three comparisons, two commits alternate, three runs each and without a warm-up; the older is first in each pair. A cell lists runs 1, 2 and 3.
PostgreSQL is that of `make postgres`, which prefers 18. Steal time is the difference in `/proc/stat` over one command, summed over all cores.
The comparisons have different newer commits, because the changes were still being made.

## The targets of issue 46

| With default settings | Target | Measured | Met |
|---|---|---|---|
| `unchanged`: p99 of the worst 10 s | Under 10 ms | 2.1 to 3.5 s for reads and 140 to 198 ms for writes, with a third of the data | **No** |
| `unchanged`: requests/s | All 12,000 | All in the copy, in the verifications and between cuts; 7,981 to 11,933 during the cuts and `retiring` | **No** |
| Backend CPU of a read by the old key, over a direct client's | 2.5 | Medians of 3.2 at 50%, 3.0 at 100% and 2.9 after `retire` | **No** |
| The same for an update | 3.5 | 4.3, 4.4 and 2.8 | **No**, only after `retire` |
| `peer`: write p99 | Under 10 ms | 11.1, 11.3, 12.1 ms | **No** |
| `wide --gigabytes 0.2 --replicas 1` | 77 s | 68.8, 66.4, 80.8 s | In two of three runs |
| `full`, and a move with one slow host | 2 times the limit; 1.5 | Not on one machine; see [the full-size move](full-size-old-key.md) | |

## `bench unchanged`: 25984a00 and 06038540

```sh
make postgres build && go build -o bin/bench ./bench
export TMPDIR=/dev/shm
timeout -s INT 290 bin/bench unchanged --gigabytes 0.48 --baseline 5s --final 2s
```

The data is a third of the default and the baselines are shorter, so that six runs take 20 minutes. The rates and the script are the defaults.
Less data favors the routers' caches and shortens the phases in which a queue grows, so these figures are not comparable with [those at the full size](cost-of-lock-and-fence-fixes.md).

**`06038540` passes the checker in three of three runs, and drains its queue at 100%. `25984a00` does neither.**

| | `25984a00` | `06038540` |
|---|---|---|
| Steal, s | 894, 2, 9 | 14, 21, 14 |
| Checker | Not run; failed for `slow_write`; the same | Passed in all |
| Client errors | 828, 0, 0 | 0, 0, 0 |
| Slowest write, s | 8.0, 6.1, 6.4 | 0.78, 0.60, 0.54 |
| Writes over 2 s | Some in every run; the count was not kept | 0, 0, 0 |
| Worst 10 s: read p99, ms | 39,447, 25,715, 27,027 | 2,054, 3,515, 3,214 |
| Worst 10 s: write p99, ms | 1,313, 1,119, 1,236 | 140, 169, 198 |
| Seconds until the last cut | 152, 76, 80 | 57, 59, 61 |
| Longest pause of a range, ms | 867, 718, 633 | 181, 207, 215 |

The timeout interrupted the first run of `25984a00` in `retiring`. Of its errors, 789 are in that phase and 39 in the cuts to 100%; they were not examined.

A rate over 12,000 drains a queue. Latencies are p50/p99 in ms, and "cores" are the busy ones.

| Phase | Commit | Seconds | Requests/s | Reads | Writes | Cores |
|---|---|---|---|---|---|---|
| Before | `25984a00` | 5 | 12,516, 12,016, 12,017 | 5.3/422, 1.1/2.3, 1.1/2.4 | 16/89, 3.8/6.5, 3.9/6.7 | 13, 10, 10 |
| | `06038540` | 5 | 12,029, 12,015, 12,015 | 1.2/3.0, 1.1/2.4, 1.1/2.4 | 4.2/8.5, 4.1/7.2, 3.9/7.4 | 11, 10, 10 |
| Copy | `25984a00` | 39, 15, 15 | 12,139, 11,927, 12,052 | 3,278/6,579, 1.4/16, 1.4/16 | 50/936, 5.7/34, 5.9/35 | 19, 20, 20 |
| | `06038540` | 15, 14, 16 | 12,058, 11,935, 11,929 | 1.5/22, 1.3/21, 1.4/28 | 5.6/34, 5.2/45, 5.3/35 | 19, 19, 19 |
| Cuts to 50% | `25984a00` | 6.5, 6.1, 7.0 | 8,038, 11,763, 11,413 | 316/2,582, 17/329, 172/592 | 39/252, 31/223, 40/223 | 25, 26, 26 |
| | `06038540` | 2.7, 3.8, 3.9 | 9,848, 11,933, 9,988 | 198/790, 9.8/252, 187/1,436 | 19/156, 19/162, 20/164 | 21, 24, 22 |
| At 50% | `25984a00` | 11, 10, 10 | 10,806, 12,272, 12,169 | 3,088/4,122, 4.7/42, 604/1,003 | 81/360, 15/109, 86/284 | 28, 26, 28 |
| | `06038540` | 10 | 12,855, 12,109, 12,836 | 4.5/899, 3.0/84, 4.1/1,200 | 12/84, 9.1/56, 11/79 | 24, 23, 24 |
| Verification at 50% | `25984a00` | 29, 12, 16 | 13,334, 12,185, 12,181 | 2,337/4,204, 3.7/19, 6.1/329 | 76/247, 13/47, 19/183 | 27, 25, 26 |
| | `06038540` | 8.2, 8.6, 8.9 | 12,019, 12,262, 11,711 | 3.2/17, 3.1/15, 3.1/15 | 10/45, 10/40, 9.9/34 | 24, 24, 24 |
| Cuts to 100% | `25984a00` | 36, 15, 13 | 8,166, 8,376, 8,777 | 6,846/13,739, 1,274/5,338, 1,142/4,419 | 192/936, 82/604, 71/510 | 27, 28, 28 |
| | `06038540` | 4.4, 5.7, 5.2 | 8,589, 8,115, 7,981 | 27/1,300, 78/2,013, 99/2,202 | 21/164, 22/174, 22/164 | 26, 26, 26 |
| At 100% | `25984a00` | 12 | 9,662, 9,047, 8,562 | 15,792/16,931, 7,488/8,780, 6,778/8,437 | 162/654, 189/641, 166/641 | 26, 27, 27 |
| | `06038540` | 11 | 13,312, 13,175, 12,899 | 213/1,769, 1,683/3,311, 1,878/2,968 | 16/105, 42/152, 44/149 | 26, 27, 27 |
| Verification at 100% | `25984a00` | 53, 33, 40 | 10,265, 10,118, 9,994 | 21,286/26,232, 12,687/15,481, 12,942/17,272 | 187/616, 185/592, 192/610 | 26, 27, 26 |
| | `06038540` | 17, 22, 23 | 11,970, 12,327, 12,452 | 3.1/15, 4.8/1,119, 6.5/1,236 | 10/34, 15/118, 17/153 | 25, 25, 25 |
| `retiring` | `25984a00` | 21, 16, 16 | 5,830, 6,141, 6,561 | 33,308/39,841, 18,703/24,959, 21,075/25,972 | 61/1,313, 57/974, 58/984 | 24, 25, 25 |
| | `06038540` | 4.3, 4.0, 3.9 | 9,485, 10,020, 10,005 | 495/1,509, 448/1,494, 390/1,339 | 28/146, 25/152, 23/134 | 26, 26, 29 |
| Retired | `25984a00`, runs 2 and 3 | 10 | 11,536, 11,265 | 24,712/25,972, 25,972/27,027 | 158/500, 153/558 | 25, 26 |
| | `06038540` | 10 | 13,183, 12,926, 12,938 | 3.0/1,142, 2.6/936, 2.5/687 | 7.4/86, 6.9/69, 6.9/60 | 23, 22, 22 |
| The last 2 s | `06038540` | 2 | 12,121, 12,063, 12,054 | 1.9/10, 1.9/9.8, 2.0/10 | 5.5/20, 5.7/24, 5.8/19 | 20, 20, 20 |

**What stands in the way.** The queue forms in the 3 to 6 s of each series of cuts and of `retiring`. The cuts to 100% serve no more than before, but end sooner.
At 100% the machine serves only about 1,000 requests/s more than arrive, so that queue lasts 10 s or more. Without a queue and after the move, the write p99 is still about 20 ms, with twice as many busy cores as before the move.

**What is worse.** Against the two runs of `25984a00` with little steal time, the read p99 in the copy is higher in every run, and the cuts to 50% serve less in two of three. The newer commit had more steal time than those two runs.

## `bench peer` and `bench wide`: 16df62f2 and 424131f6

```sh
bin/bench peer --script run --baseline 4s --final 1s
bin/bench wide --gigabytes 0.2 --replicas 1 --script run --baseline 4s --final 1s
```

The checker passed all twelve runs, without a client error. The native pass was omitted.

| `peer` | `16df62f2` | `424131f6` |
|---|---|---|
| Steal, s | 6, 0, 1 | 0, 0, 8 |
| MB/s | 67, 121, 115 | 120, 131, 98 |
| Copy; verification, s | 23.4, 11.1, 12.3; 3.3, 2.6, 2.2 | 11.4, 10.3, 14.5; 2.4, 2.1, 2.6 |
| Read/write p99 before the move, ms | 2.3/6.2, 2.2/5.6, 2.1/5.4 | 2.6/6.2, 2.1/5.2, 2.7/6.4 |
| During it | 7.3/12.8, 5.5/12.0, 5.4/11.3 | 5.9/11.1, 5.7/11.3, 5.7/12.1 |
| In the worst 10 s | 7.9/18.6, 5.9/13.5, 5.4/12.1 | 5.9/11.5, 6.0/11.5, 5.9/13.4 |

**`peer` shows no gain:** the ranges overlap, and each commit is slowest in its run with the most steal time.

| `wide` | `16df62f2` | `424131f6` |
|---|---|---|
| Steal, s | 5, 2, 4 | 0, 0, 4 |
| Seconds | 99.8, 87.6, 96.8 | 68.8, 66.4, 80.8 |
| Preparing | 10.1, 10.1, 9.9 | 8.9, 8.6, 10.2 |
| Copying | 24.6, 24.5, 26.1 | 23.0, 22.2, 25.7 |
| Reversing | 12.7, 9.6, 10.0 | 5.7, 5.4, 5.7 |
| Checks before the verification | 24.3, 9.4, 8.5 | 6.8, 6.7, 9.8 |
| Verification | 8.5, 14.5, 18.4 | 7.0, 7.8, 14.0 |
| Cuts | 16.0, 15.9, 20.3 | 13.9, 12.3, 11.7 |
| Write p99 before the move, ms | 11.0, 10.3, 11.2 | 10.8, 8.7, 10.1 |
| During it | 79, 68, 72 | 63, 62, 67 |
| Longest pause of a range, ms | 247, 315, 416 | 247, 413, 435 |
| Slowest write, ms | 690, 548, 1,063 | 667, 437, 1,374 |

**`wide` is faster in every run,** with a median of 69 against 97 s. The newer commit had less steal time in two pairs; in the third, with equal steal time, it took 17% less.

## Backend CPU by the old key: 16df62f2 and d250a00e

No subcommand of `bench` measures this. pgbench ran prepared statements with 32 clients in a closed loop, during a move from 2 to 4 shards without standbys. The servers had four cores and one router had one.
The table has 1,000 Zipfian customers (s = 1.1) with 100 rows each, and each customer is on one shard. The direct client uses an unfenced copy on an old primary, before the move.
A figure is the median of three windows of 0.7 s, from the backends' `schedstat`, each after 1 s of load. The steal time was 0, 2 and 0 s for `16df62f2`, and under 1 s for `d250a00e`. No checker ran.

| Statement | Commit | Direct, µs | Multiple at 50% | At 100% | Retired |
|---|---|---|---|---|---|
| Read by the old key and `id` | `16df62f2` | 51, 50, 61 | 21, 21, 20 | 19, 17, 16 | 18, 17, 14 |
| | `d250a00e` | 48, 53, 50 | 3.5, 3.2, 3.0 | 3.1, 2.9, 3.0 | 2.9, 3.3, 2.8 |
| Update by those | `16df62f2` | 98, 92, 106 | 17, 20, 19 | 14, 14, 13 | 7.0, 7.2, 6.3 |
| | `d250a00e` | 76, 91, 91 | 5.8, 4.3, 3.6 | 4.6, 4.4, 4.1 | 2.8, 3.3, 2.3 |
| List of 50 rows | `16df62f2` | 85, 80, 103 | 14, 14, 13 | 12, 11, 9.8 | 11, 11, 8.8 |
| | `d250a00e` | 75, 79, 78 | 9.6, 9.9, 7.0 | 5.2, 5.5, 4.5 | 5.1, 6.1, 4.5 |

The gain over the release is that of [the routing by the old key](../decisions/old-key-routing.md), which had already reached 3.2 and 4.4 at 50%. **The later changes show no gain for these statements.**
The medians of the list, and of all three after `retire`, are higher than at 2b7ff042. That commit did not run here, so this does not establish a regression.

## Not measured

- `unchanged` at its default size, and after `06038540`. `379511c4` and `58dc9b0d` have since changed the searches and probes by the old key.
- Any change alone, and why the cuts to 100% serve a third less than arrives.
- A disk, faults, and native logical replication.
