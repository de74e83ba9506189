# Verification behind the copy

**Problem.** On separate machines, 20 GB took 14 to 19 s to verify after a copy of 62 s. At 3 TB, a source's second scan also reads its disk again.

## The old shards

| Option | Outcome |
|---|---|
| Hash in the copy's own statement | Cheapest, but a block that the copy skips would also be missing from the digests. |
| Scan the other standby | Both standbys would be busy, so commits would wait for a busy one. |
| **A separate scan of the copied standby, which stays behind the copy** | Chosen. It has its own chunks and progress, and takes only its timing from the copy. |

## The new shards

| Option | Outcome |
|---|---|
| Digest blocks behind the loader | Not built. `COPY` also fills free space in earlier blocks, so finding an extra row needs a second pass anyway. |
| **One scan after the indexes and the inbox, from `reversing` on** | Chosen. It reads what clients will read, and is divided among all new shards. Under the throttle it takes up to a sixteenth of the copy's time. |

An owner's digest now precedes the changes in the inbox, so an update that the applier loses leaves a row that equals it. Every changed row is therefore read again by its key.

**What this gives up.** A change that never reaches the applier, after its row was digested, is not found before the cutover. That was always so for changes after a verification, but the interval now starts during the copy.
`reshard verify` and `retire` still read every row anew.

## When the result counts

Setting `is_verified` at the end would let a cutover ignore a row that somebody changed on a new shard in the meantime, which it used to name.
So the findings stay in the shards until a cutover adopts them. It first sends a barrier through the reverse streams, which carry any direct write, and compares the catalog versions.
After a direct write, DDL or a later recopy, it verifies anew. Reference tables and tables without a key are compared only then.

## Result

362 MB of narrow rows from 4 to 8 shards with one replica, unthrottled, two alternating runs at a load average of about 200. The later build also has other changes.

| Seconds | `55fefd6` | Behind the copy |
|---|---|---|
| From the end of `copying` until the layouts are verified | 11.5, 10.4 | 8.3, 6.1 |
| An explicit `verify` afterwards | 14.2, 15.2 | 14.8, 14.2 |

So the overlap helps, but **the changes below did not make a whole verification of narrow rows measurably faster on version 18.**

## CPU

Measured on a machine with a load average above 100, so only the ratios mean something.

| Change | Before | After |
|---|---|---|
| The comparison keeps its identities in one buffer: ms for 200,000 rows (`BenchmarkComparison`) | 131 to 177 | 103 to 127 |
| Before version 18, `hash_array_extended` replaces SHA-256: ms for 300,000 narrow rows on 15, best of five | 420 | 183 |
| The same for 30,000 rows of 3.3 KB | 231 | 204 |

I expected more for wide rows. Hashing a text column without `record_send` gained nothing either (209 ms), so I suspect the fetch of the out-of-line value.
Not measured alone: four parts are compared at once, and a scan commits a barrier on the primary every 250 ms instead of after each chunk.

## Fixed costs

Statement logs of one move showed these serial steps. No gain was measured alone.

- The new shards now create their tables while the old ones are fenced, and the plan describes all sources at once.
- The early dump expired after 10 s, about the time in which servers start on separate machines. It now lasts a minute.
- The cutover's catalog queries spend most of their time on planning and cold caches. A cutover that waits for the copy runs them once meanwhile.
- The first drain opened seven sessions in turn, for 0.3 s.

After a copy of 1.25 GB with 12,000 changes, a new shard took 0.75 s for indexes, 0.43 for `ANALYZE`, 1.35 for the inbox, 0.27 for foreign keys and 0.45 for lookup entries.
Not built: a table's constraints lock it exclusively, so their indexes are built in turn. `ADD CONSTRAINT ... USING INDEX` would overlap them.

## Reference tables

| Option | Outcome |
|---|---|
| Row digests, as for sharded tables | No stream records their changes, and one shard would store a digest for each copy. |
| **The existing common snapshot, for 16 MB of the primary key at a time** | Chosen. The throttle admits the bytes before the snapshot, and the map has the position. |

A table without a primary key, or with one of a user-defined type, still needs one snapshot.

**Removed.** See [verification-before-each-cutover.md](verification-before-each-cutover.md). Commit 87fac18 has this design.
