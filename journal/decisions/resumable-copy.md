# Resuming a copy whose snapshot is gone

**Problem.** A snapshot dies with its connection, and 3 TB take hours. Starting over after any crash is not acceptable.

| Option | Outcome |
|---|---|
| Chunks by primary key | Rows never change chunks, so a new snapshot yields neither duplicates nor holes. But index order is random I/O on a table larger than memory. |
| Chunks by heap block, fixed size, numbered | Sequential. But with out-of-line values 8 MB of heap is 270 MB of rows, so the size must depend on the table, and must then be stored to keep the numbers valid. |
| Chunks by heap block, recorded as intervals | Chosen. Each destination keeps one `int8multirange` per source and table, which stays one interval. Chunk sizes can follow the data, and an oversized chunk is read again in halves. |

With blocks, a row that an update moves between the two snapshots is copied twice or not at all. Both are repaired by mechanisms that are needed anyway:

- Twice: the unique index build fails, the extra copies are parked, and unparking drops a parked row whose identity exists. Either copy will do, since they differ only in columns that the log assigns later.
- Not at all: an update matches no row. If the change has every column it is inserted, and otherwise the row is fetched from the source.

So there is no "inexact mode". The applier always tries the cheap statement first and learns from its result.

The new snapshot comes from a temporary slot although its position is not needed. A plain snapshot can miss a transaction whose commit record is before the stream's start but whose
backend still waits for its standby: that row would be in neither the copy nor the log.

**Parking.** The first plan was to retry a conflicting batch until the other source caught up. Two sources that exchange two values in one batch each would wait for each other forever,
and coalescing makes even one source conflict with itself when it swaps two values. The slow path therefore moves every changed row to a table without constraints, applies the changes there
with the same statements, and moves back what fits with one `INSERT ... ON CONFLICT DO NOTHING`.

## Replacing the snapshot on purpose

A snapshot of four hours keeps 160 million dead row versions on a shard with 11,000 writes/s. The reader now ends its snapshot after 5 minutes and takes the path of a restart.

- A bound in transactions would follow the harm more closely, but a time is what operators reason about, and the replacement is cheap.
- Each new snapshot used to extend the copy to the table's new end. A backfill slower than the inserts would never finish, and every appended row was a duplicate of one in the inbox.
  The blocks after the first snapshot's end are now recorded as loaded at once.
- Verification cannot do the same. A range's rows are spread over the whole heap, so a pass for some ranges reads as much as one for all, and passes by primary key are random I/O. It keeps its snapshots for one scan.

**The first 30-minute run failed.** With `max_slot_wal_keep_size = 16MB` the slots survived the backfill, through 399 and 129 times that much WAL, and both were lost in the 134 s after it.
The inbox was drained under the mutex that the tail needs, and each row that the snapshots had missed cost one request and one quorum commit on its source. A path for rare restarts had become the common one.
The drain now runs beside the tail, and rows are fetched in batches.

The second run (`6b9752e`) kept its slots, with agents at 81 to 101 MB and 102 s after the backfill. Its checker failed: in the 26th minute writes waited up to 4.9 s, while other work kept the machine's load average near 100.
I did not prove that this was the cause. The third (`c909c12`), with the same parameters on cores that other work mostly avoided, passed, and needed 39 s after the backfill. Its agents stayed at 219 to 297 MB, because `GOGC` had become 400.

A slot also restarts only at a record of the running transactions, which PostgreSQL writes every 15 s. The watchdog now writes one each second while a slot has over 1 MB to release.

## A full disk

The host that fills up is rarely the one that should stop: it may hold only a standby. Agents therefore publish a level in the map, and every reader obeys it.
Stopping the streams at the first threshold would only move the growth from the inboxes to the sources' WAL, which is worse. Dropping every slot at the second would discard hours of copying,
so only a slot that really retains WAL on that host is dropped. Once a range has moved the streams never stop, because the abort that frees the disk needs them.

## Bursts

Grouping the tail's commits delayed a quiet source's changes by up to 0.3 s, and the fault test with a 64 MB limit then lost its slot to writes of 150 MB/s. The status had not shown it, because it reported the
distance to the watermarks and not to the slot's restart position. It now reports the latter, and 4 MB of log end every delay on the way: release, send, poll and confirmation.
