# Spilling the rows of a slow destination

## Problem

The [full-size move](../measurements/full-size-old-key.md) copied 202 GB in 268 s against a limit of 60 s, on idle machines.

- The momentarily slowest of 64 destinations filled each source's 96 MB, so all workers waited. A source sent about 100 MB/s.
- A destination that stalled for 3 s was suspended. The holes of 15 destinations covered most of each table, and the sources read 358 GB.
- The largest source sent 127 MB/s when it was nearly alone. It still had a 16th of each destination's 24 MB: 64 windows of 1.5 MB, at a latency of 0.75 s, give that rate. The latency is inferred.

## Options

| Option | Outcome |
|---|---|
| More memory alone | It covers a stall, but a destination that stays slower fills any budget. Kept for the commit latency: a 64th of the machine, from 96 to 384 MB. |
| A longer stall timeout alone | Nothing is read twice, but every stall stops all destinations. |
| An answer before the durable commit | Not built. The rows would wait in the destination's memory instead, and a failover would cause another pass. |
| **Unlinked files for each destination** | Chosen. They need no durability, because the destination records the blocks that it has: a lost or corrupt file only causes another pass. |
| **A window that grows as sources finish** | Chosen. The destination reports how many still copy. A count of the recently active ones would exceed its 24 MB after a pause. |

A copy whose destinations are all saturated must not pass through the source's disk. So the workers wait once the destinations with a backlog receive over 40% of the recent rows, not counting silent ones.
A spilled batch is paced when it is sent. The files take up to half of the space above the reserve, and are discarded when the disk falls below it, because that pauses the backfill.

Two deadlocks were found by reading. Workers keep their memory while they wait for a backlog, so spilled rows return through a separate budget. They do not wait during a pause, because a reverse copy may need that memory.

## Measurements

1,017 MB of text from 2 to 8 shards with standbys, on one overloaded machine (load average 160 to 380), one run each, before the last changes of the timeouts. The times say nothing.

| Case | Read, MB | Suspensions | Largest agent, MB |
|---|---|---|---|
| 40 MB/s; the standbys of two new shards stop for 5 s in turn | 1,066 | 0 | 285 |
| Unthrottled, no fault | 1,016 | 0 | 412 |

**There is no comparison with the former code.** In the only attempt, both builds ran at once on saturated cores, and agents did not answer for seconds. When it was stopped, the former code had suspended 19 destinations and this one 12.
`TestWorkflow_ReadsASourceOnceDespiteAStalledDestination` blocks one destination until its rows are spilled, and requires that the source is read once.

## What remains

- A destination that joins a pass late, or is silent for 30 s, still causes another pass. One whose applier took 10 s to start on a quarter of a core made two sources read 2,036 MB for 1,017.
- A pass ends only when its spilled rows are loaded, so the other destinations build their indexes no earlier.
- The slowest destination still sets the end, because its work is not moved.
- The larger budget and the growing window were not measured alone.
