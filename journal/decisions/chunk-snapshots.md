# The copy's snapshots: one for each chunk, on a standby

**Problem.** Three faults had one cause, the slot's exported snapshot on the primary.

1. Before PostgreSQL 15.20, 16.16, 17.12 and 18.7, that snapshot counts a transaction as committed once its commit record is decoded.
   If the backend has not updated the commit log yet, a scan sets the row's hint bits to "aborted". A reproduction that stops a backend there lost an acknowledged row, and the verification passed.
2. It lasted 5 minutes. Under a held snapshot, updates of hot rows fell from 8,000/s to 930/s in 30 s.
3. A bare scan of the primaries raised the write p99 from 12 ms to between 43 and 53 ms; one of standbys left it at 11 to 13.

| Option | Outcome |
|---|---|
| Require the fixed minor releases | Users run earlier ones. It leaves 2 and 3. |
| Keep the slot's snapshot, and wait for the running transactions before the first scan | Fixes 1 only. The slot also fails with "initial slot snapshot too large" under many rollbacks. |
| A slot on the standby | Not on 15, and lost with that standby. |
| A plain snapshot, exported to the other sessions | Importing on a standby has a hint-bit bug of its own in the same releases. |
| **A plain snapshot for each chunk** | Chosen. The applier already repaired a copy from several snapshots. |

## What a plain snapshot lacks

A transaction whose commit record precedes the slot's start is not decoded, and on the primary it stays invisible until its backend has ended it.
The reader therefore waits once, after it has created the slot, until every transaction that is running has ended. A standby needs only to have replayed a barrier,
but the copy may fall back to the primary at any time, so the wait is unconditional. A resumed copy does not repeat it.

A chunk is sent only after a barrier has committed behind it, so no row outlives a failover that loses it. Concurrent chunks share one commit.
That also bounds the read-ahead on a primary, which a separate 32 MB window did before; the window is deleted.

## Duplicates become the normal case

With a snapshot for each chunk, any row that an update moves forward is copied twice. Then the first unique index build fails, the table is sorted to find the duplicates, and the index is built again.

| Option | Outcome |
|---|---|
| Skip row versions that were written after the start | No duplicates, but every row that is updated before its chunk is read goes missing, also after a HOT update, and its out-of-line values must be fetched by key. |
| Load them into the parked table | Unparking is one transaction, of up to 5% of the rows. |
| Record their identities, and delete duplicates before the build | One more scan of the table. |
| **Send them as changes, ahead of the inbox** | Chosen. The remaining versions all existed at one instant. The drain is already batched and resumable, and gets at most as many rows as the stream gives it. |

The test is `age(xmin)` against the ID that the wait above assigned. A frozen row keeps its raw `xmin`, so after n transactions a share of n/2^32 of them looks recent. That costs time only.

## Tables without a key

The stream cannot repair them, so they keep one snapshot, and the reader omits exactly the changes that it contains.
My first plan used `pg_current_snapshot()` on the standby too. A standby keeps its running transactions in `subxip`, which that function does not return.
So a standby pauses its replay, and the content is a position; a primary's snapshot is a list of IDs, which the decoded transactions are tested against.
Locking the tables instead would have starved behind a long writer. The snapshot is not stored: the copy of these tables begins when every watermark has passed it, and a reader that finds it incomplete starts over, as before.

Each chunk rolls back to a savepoint, which releases the table's lock and keeps the snapshot. Otherwise the replay of a vacuum's truncation would wait 30 s and then end the scan.

## Who reads the standby

Reading it from the primary's agent is less code, but sends every row through the primary's host twice, with TLS. So that agent chooses the server and calls the agent on the standby's host, which reports every 0.2 s.
The destinations already record the loaded blocks, so a change of server needs no state. The primary is read only if fewer standbys acknowledge than commits need plus one, or if each has failed twice.
