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
