# A key that is deleted on one shard and inserted on another

## Problem

A read has its snapshot of shard A before a delete, and that of shard B after a later transaction has inserted the same key. `WHERE id = 7` returned two rows (`fan-out-returns-primary-key-twice`).
Neither transaction has two shards, so no [tag](atomic-visibility.md) shows it.

## Options

The last three were built.

| Option | Verdict |
|---|---|
| One snapshot for every fan-out | Starves under load; see [isolation-level.md](isolation-level.md). |
| Repeat a read after any supplied key | An application that supplies all its keys would run each fan-out twice, under a hold. |
| A delete waits for running fan-outs, or commits on all shards | Every delete pays for a rare event. |
| **Generated keys: the inserter commits on each shard where its search finds an index entry** | Exact for every read. The search exists already, and only reuse pays a two-phase commit. |
| Assumed keys: the router compares hashes of the returned keys | Built first (667579c), at 3% of a fan-out's CPU, and replaced. It missed aggregates, subqueries that omit the key, writes, column grants and large results. |
| **Assumed keys: a trigger logs removed keys, and the statement asks each shard again** | Exact for every form of statement; see below. |

The entry must still exist when the search comes. A finished read holds no snapshot, so a vacuum or another scan can remove it. The read therefore uses a named portal, and sends `Sync` only when it releases the connection.
`BEGIN` and a later `ROLLBACK` would do the same with two more statements.

## Cost of the generated keys and of the comparison

Point reads and writes send the same messages as before. A read of a table with a generated key sends one more packet to each of its shards, and waits for no further reply.
One pgbench client on three shards, 4 s for each run, with both binaries running at once on a shared machine at a load of 30 to 110. The figures are the CPU time of router and shards for one statement.

| Statement | Before | After |
|---|---|---|
| Point read | 281 µs | 275 µs |
| Point write | 309 µs | 303 µs |
| Fan-out of 8 rows, assumed key | 2.29 ms | 2.35 ms |
| The same with a generated key; a goroutine sends `Sync` and reads the reply | 2.27 ms | 3.24 ms |
| The same; **the next holder of the connection skips the reply** (three runs) | 1.30, 1.44, 2.79 ms | 1.37, 1.75, 3.26 ms |

## The log of removed keys

The application keeps the key unique, so the removal on A commits before the insertion on B. If B's snapshot has the insertion, the removal has therefore committed when the last snapshot is taken.
After the last report, the router asks each shard for the entries that its snapshot lacks, and searches the other shards for those keys with the index's own equality.
The search reads the table and B's own log in one snapshot, since the key can have left B again. It ignores follower rows, and asserts the ranges, because a stream logs no removal.

| Alternative | Verdict, by reasoning |
|---|---|
| Count the removals, repeat after any, and hold them during the repetition | No trigger, but deletes and fan-outs exclude each other. At 10,000 deletes/s nearly every fan-out would run twice, and overlapping holds starve one side. |
| Insert and delete both commit on a shard that the key's hash names | The tags would expose the read, and the cost is the same on 64 shards as on 4. But every insert becomes a two-phase commit. |
| Log the hashes of inserted keys too | No search, but every insert writes a second row, and no hash follows the equality of `citext`, enums and collations on all shards. |
| Take any index entry on B as a conflict, as for generated keys | Between cuts each deleted row has a follower copy, so ordinary deletes would starve the fan-outs. |

A row move is logged too, but a statement on all owners skips those entries: the tags show the move on both shards or on neither, and the destination logs a later removal.
The check is conservative in one case. It also repeats the statement if the key reaches B after B's snapshot and before the search.
The second connections have a limit of their own, and a switchover admits them. An entry that was pruned raises a horizon, which fails the older snapshots, so the retention affects no answer.

The first version lacked a grant, so each search failed, and the router repeated the statement. Every answer was right. Only the case that expects the first attempt's rows after an ordinary delete showed it.

A model that did not write the log then found three faults:

- The first connections left the pool's reserve to the second ones. So open transactions that filled a pool made these reads fail with `53300`.
- A logged value had the default collation instead of its column's, so `lower(name)` missed a key of a Turkish column.
- Each check read the invisible entries of running transactions. Beside an open `DELETE` of 400,000 rows, a fan-out on another table took 136 ms instead of 5 to 10 ms. It now skips their IDs, and takes 12 ms.

That `DELETE` took 10 s on a shared machine. A `TRUNCATE` between two snapshots logs nothing, and the read still counted the key once.

Point reads and inserts send the same messages, and run the same trigger code apart from one comparison. Each removed row adds one row to the log, and each fan-out one statement to each shard.
On four shards of an overloaded machine, two readers of a `sum` had no error and no wrong answer beside eight writers that deleted other keys, nor beside eight that each reused one key on random shards without a pause.

The table has the CPU time of the whole cluster of four shards for one operation, in two runs with both binaries at once. The machine was shared, at a load of 30 to 90, and one binary's runs differ by a factor of 2.
So only the fan-out's increase of about 70% is distinct from the noise. The check could avoid the second connection when the statement's reply is already complete; that was not tried.

| Operation | Comparison of returned keys | Log of removed keys |
|---|---|---|
| `sum` of 1,000 rows | 9.7 and 9.5 ms | 17.3 and 15.9 ms |
| Point update | 3.4 and 1.4 ms | 3.1 and 2.4 ms |
| Insert and delete | 2.9 and 3.4 ms | 6.4 and 3.9 ms |

## A shard that loses its last range

Such a shard is no longer searched. A read with its snapshot from before that cut, and a later one of a shard outside the cut, counted 41 of 40 rows (`fan-out-uses-generated-key-twice-after-last-cut`).
That also needs a vacuum on the range's new owner, since the inserter otherwise commits there, and its tag has the newer epoch.

| Option | Verdict |
|---|---|
| Repeat the read if its router has a newer map by then | Built first, and replaced. It missed a router without the controllers. |
| Assert the ranges again after the last snapshot | One more round trip on second connections for each such fan-out, during the whole move. |
| Search the shards without a range too | Supplied keys would need the old shards after the cutover, and follower rows would make most of them two-phase commits. |
| The cut stores its epoch on all shards | Each cut would need every shard. |
| **The inserter stores the epoch of the last cut on its own shard, as a tag** | The reads' reports already compare the tags' epochs with their map. |

The epoch is that of the last change of owners, not the inserter's own, so a router that has only missed another change of the map keeps serving.
Reads, and writes that supply no generated key, send the same messages as before. At 100% and after a rollback, a search has one more statement in the batch for the inserter's own shard.
That statement writes only until the shard has the epoch. Its time was not measured.

## A wrong guess

A write seemed to be a second gap, because PostgreSQL ends its snapshot with its execution. That guess was wrong, and the extra portal that was built for it was discarded.
The portal of the check of returned rows is bound before each write and outlives it, so no vacuum removes the entry (`write-uses-reused-generated-key-twice`).
