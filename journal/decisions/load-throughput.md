# Loading a new shard

**Problem.** On separate machines the copy ran at 185 MB/s while the new hosts' cores were half idle. Each shard loaded one batch at a time, and stopped for a vacuum after every 128 MB.

**Roofline.** One backend loads 210 MB/s of wide rows, so 16 shards could take over 3 GB/s with one session each. A byte of a 3.3 KB incompressible row
becomes about 1.2 bytes of pages and 1.1 of WAL on each of three replicas: 7 in all. So 500 MB/s needs 3.5 GB/s from the new hosts' disks together.
I first took the single session for the bottleneck. Then I blamed the disks, which was wrong too: see [separate-machines.md](../measurements/separate-machines.md).

## Concurrent batches, and the vacuum beside them

A batch claims its blocks last, commits asynchronously, and then waits for a barrier. With a synchronous commit, the batches would queue for the same rows of `copy_progress`.

2 to 4 shards without standbys, on tmpfs and ten cores of an otherwise idle machine. Two runs, between which the harness timed out and may have left servers running.

| | MB/s with indexes | CPU-s/GB |
|---|---|---|
| 2 GB of 3.3 KB rows, before | 214, 417 | 35, 20 |
| The vacuum in the background, one batch | 355, 348 | 22, 24 |
| Four batches (kept) | 396, 390 | 22, 22 |
| Also chunks of 4 MB instead of 1 (not kept) | 325, 317 | 24, 26 |
| 0.4 GB of 120 B rows with few lookup entries, before | 208, 175 | 36, 45 |
| Four batches | 200, 176 | 38, 45 |

Ten cores are the limit here, and these runs show no gain over the earlier loader. Four batches are 12% faster than one.
With 20 ms for each flush, one shard on an overloaded machine loaded 40 MB/s before, 35 with one batch and 48 with four (one run each).
A comparison of 4 to 16 shards with standbys did not finish, for lack of space on tmpfs.

## Bytes written

290 MB into one shard with two standbys and 128 MB of `shared_buffers`, up to a final checkpoint. One run each, on an overloaded machine, where the vacuum can fall behind.

| Rows | Vacuum after | Pages written by the primary, MB | By a standby | Bytes per byte, by `/proc/PID/io` |
|---|---|---|---|---|
| 3.3 KB | 128 MB | 590 | 685 | 12.2 |
| 3.3 KB | 24 MB | 349 | 444 | 10.0 |
| 1.5 KB | 24 MB | 308 | 392 | 7.8 |
| 1.5 KB, `backend_flush_after` in the vacuum instead of the loader (not kept) | 24 MB | 278 | 456 | 8.5 |

A page that is evicted before it is frozen is written twice. The distance is now an eighth of `shared_buffers` or a 64th of `max_wal_size`, up to 128 MB; 16 MB itself was not measured.
With the default buffers of a local cluster nothing was written twice: 2.2 to 2.5 bytes per byte and replica, with either place for the flush.
I had expected the ring buffer of `COPY` to evict every page, but a batch is smaller than the ring.
The rest above 7 is probably the zeros with which PostgreSQL extends a TOAST table, if the kernel writes them back first. That was not confirmed.
