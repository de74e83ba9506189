# Storing the map

## Problem

etcd sent 60 MB in a cutover from 16 to 64 shards, and 610 MB in one from 64 to 256 ([scale.md](../measurements/scale.md)). Four times the shards should cost at most four times the bytes.

- Each cut wrote the whole map three times, and each process received it from all three members. The map grew 4 times, and the cuts from 6 to at least 17.
- `LoadState` read the map and every group. The leader calls it to store the watermarks, and for each status request, and a larger cutover lasts longer.

## Options

The ratios of the options that were not built are estimates for 6 and 17 cuts.

| Option | Ratio | Decision |
|---|---|---|
| Layouts in their own key | 5 | The first guess, and wrong: the two bitmaps and the cut's list of ranges still grow with the shards, to 2.5 KB |
| The bitmaps in a third key, written only by the decision | 3.9 | No margin |
| A base and a log of deltas | 3.8 | Deltas that list ranges grow 4 times by themselves. It also needs truncation and replay |
| **Two keys, and run-length encoded ranges** | 3.0 | Chosen. A transaction has at most two operations at any size |

Placement scatters a shard's ranges, so runs of range indexes would be short. The scheduler cuts shard by shard, and in that order a set is one run, plus one for each deferred shard.
Any other order is still stored exactly, in more bytes. `TestStore_UpdateMap_TrafficOfACutIsIndependentOfTheShardCount` uses the real scheduler, so it fails if the two orders diverge.

`LoadState` now passes `min_mod_revision`. Such a read omits deletions, but its count covers all keys, so a count below the cache's causes one full read.

## Results

The method is in [measurements-0.1.0.md](../measurements/measurements-0.1.0.md). Each cell has three runs in order; all passed the checker. Other work shared the machine, but not the 8 cores.
"Before" is `576ed10`. "After" is `88d3630`, whose first run preceded its rebase. One earlier pair of runs was discarded because the sampler found no sockets; its smaller run had a median pause of 112 ms.

| | 16 to 64, before | After | 64 to 256, before | After |
|---|---|---|---|---|
| Cuts | 6, 6, 6 | 6, 6, 6 | 23, 18, 19 | 25, 20, 18 |
| MB to clients in the cutover | 16.2, 15.9, 15.6 | 0.62, 0.62, 0.62 | 230, 180, 184 | 2.89, 2.23, 1.98 |
| MB between members in the cutover | 1.2, 1.7, 1.2 | 0.12, 0.12, 0.17 | 25, 20, 14 | 1.4, 1.7, 1.3 |
| MB to clients in the whole move | 46, 44, 44 | 2.7, 2.7, 2.7 | 456, 402, 399 | 12.2, 12.0, 11.2 |
| KB/s to clients between cuts | 268, 232, 250 | 5, 5, 5 | 963, 841, 743 | 14, 13, 14 |
| Median ms of the decision's write | 4.6, 7.9, 4.8 | 2.8, 2.9, 5.1 | 13, 19, 13 | 3.5, 5.2, 5.0 |
| Median ms of a range's pause | 73, 68, 66 | 62, 78, 86 | 279, 431, 375 | 305, 347, 283 |

The rate between cuts is the gain of the incremental read alone, and the decision's write that of the two keys alone. The differences in the pause are within the noise.
In the test, with one writer, watcher and reader, a cutover to 64, 256 and 1,024 shards takes 55, 166 and 334 KB.

## Left as it is

- **One of three runs had a ratio of 4.6.** Its third batch was small and paused for 115 ms. The scheduler compared the later ones with it, and kept halving them: 25 cuts.
  The bytes of a cut are constant, so the rest is the scheduler's choice of short pauses over few cuts.
- The traffic between members grows 8 to 14 times in the cutover. About 70% of it at 256 shards is the idle rate, which grows 3 times, over a cutover that took 12 to 18 s instead of 1 s on the overloaded cores.
- The header's histogram of pauses grows by about 10 bytes for each cut.
- A migration's proposal, and the attached groups during provisioning, are in the header. Neither is there during an ordinary cut.
