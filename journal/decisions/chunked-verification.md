# Verification without a long snapshot

**Problem.** The first verification compared sums per range at one consistent cut. For 40 TB it would hold snapshots on 320 primaries for 0.6 to 4.4 hours, twice.
It waited for every open writer, any fault restarted it (4 of 23 audit runs never finished a command), and its slot snapshots could destroy a row (chunk-snapshots.md).

| Option | Outcome |
|---|---|
| The same sums on a paused, non-voting replica | Needs a fourth copy of every shard, and still restarts whole. |
| Sums by primary key interval, each at its own cut | No per-row data, but index order is random I/O, and all shards must proceed in lockstep. |
| Sums by hash bucket from unsynchronized chunks | With 5% of the rows changing during the scans, every bucket of over a few rows differs. |
| **A digest for each row, and a recheck by key** | Chosen. 42 bytes for each row and side with three `bigint` identity columns. |

## Where the digests go

The design sent them to the new shard of the row's range. They go to the row's **follower** instead. At `retire` the new shards serve the traffic and the old ones are idle,
and the follower's applier can record the changed identities in the transaction that applies them, which makes that record as durable as the watermark.

They are stored in the follower's database. Files of the agent would be cheaper, but one failover would then repeat the scans of all sources.

- A digest has its row's `ctid`, so a repeated round of a scan is recognized when the digests are compared. Storing is then append-only and needs no fencing.
  My first design had a cursor for each pair of shards; now each scan has one, saved every 2 s.
- A fixed number of buckets does not fit both ends: 72 GB on the largest follower needs 4,500, and a request would then store 3 digests in each row.
  Batches are split 16 ways on arrival, and further only where a part exceeds 16 MB, as in an external hash join.
- The steps go through the map. Letting each pair announce its start and end costs 2 × 64 × 256 commits more.

## Which rows are read again

The design rechecks every changed row. A changed row that both scans found once and equal is not: it matched in some version, and a later change is no different from one after the verification.
The record of changes is then needed only for a row that **neither** scan found, because updates moved it behind both.

An unmatched row is first read on both sides without holding anything, on standbys. Equality is conclusive at any time. Only the rest, which are being written or really differ, get an exact cut.

## The exact cut

| Option | Outcome |
|---|---|
| Repeat until the row is unchanged between two reads | A row with 50 updates a second never settles. |
| Lock the rows on the owner | Holds the application's writes, and cannot lock an absent row. |
| Pause a standby | Needs a standby and a privilege. Used for tables without a key. |
| **Hold the stream, take a plain snapshot, and find its position among the decoded transactions** | Chosen. It waits for no writer. |

Commits can become visible in another order than that of the WAL. Then the snapshot has no position, and another is taken; only the one destination's changes count.
That needs every released change to be visible already, so the reader now also waits for that, in the query with which it waits for the standbys.

Tables without a key keep the cut over all shards, and so do reference tables. Rechecking a keyless table by its shard keys would scan it once for each pair of shards.

## What `verified` means

A reader records a recopy in the map before a destination deletes a row, so the compare-and-set orders it with every cut. Comparing generations in the controller was simpler, but misses a recopy that a later, empty generation hides.
The ranges that were copied again, and those that differed, stay in the map until a verification of them passes. A rollback moves the other ranges first, and then verifies those.
It does not repair a mismatch by itself, because the owner's row may be the wrong one. `abort --skip-verification` does: I first refused that too, and a test showed that an abort then had no way to finish unaided.

## What it costs

Both this change and the per-chunk copy, against their parent commit: 4 to 8 shards with 3 replicas on one idle 32-core machine, default throttle, 1,000 writes/s + 5,000 reads/s, three alternating runs.

| | Before | After |
|---|---|---|
| 1 GB of 3.3 KB rows: copy, s | 24.2, 18.3, 17.8 | 16.3, 19.6, 18.4 |
| Its verification, s | 3.5, 1.1, 2.3 | 1.8, 3.0, 2.7 |
| 0.5 GB of narrow rows: copy, s | 12.9, 15.0, 15.5 | 18.3, 13.6, 12.7 |
| Its verification, s | 2.7, 2.8, 2.6 | **5.4, 5.0, 5.8** |
| The agents' CPU-seconds in that move | 20.5, 24.0, 23.6 | 41.1, 35.8, 34.5 |

Wide rows show no difference beyond the noise. Narrow rows verify at half the speed, because each row now passes through an agent twice. I had guessed a factor of three.
