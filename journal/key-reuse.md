# A key that is deleted on one shard and inserted on another

## Problem

A read has its snapshot of shard A before a delete, and that of shard B after a later transaction has inserted the same key. `WHERE id = 7` returned two rows (`fan-out-returns-primary-key-twice`).
Neither transaction has two shards, so no [tag](atomic-visibility.md) shows it.

## Options

Only the last two were built.

| Option | Verdict |
|---|---|
| One snapshot for every fan-out | Starves under load; see [isolation-level.md](isolation-level.md). |
| A trigger logs removed keys, and the read asks each shard again | Exact for every key and query. Each delete pays an insert, and each read by the old key a round trip on a second connection. |
| Repeat a read after any supplied key | An application that supplies all its keys would run each fan-out twice, under a hold. |
| A delete waits for running fan-outs, or commits on all shards | Every delete pays for a rare event. |
| **Generated keys: the inserter commits on each shard where its search finds an index entry** | Exact for every read. The search exists already, and only reuse pays a two-phase commit. |
| **Assumed keys: the router compares hashes of the returned keys** | Their writers contact no other shard, which is the purpose of the flag, so only the read can notice. |

The entry must still exist when the search comes. A finished read holds no snapshot, so a vacuum or another scan can remove it. The read therefore uses a named portal, and sends `Sync` only when it releases the connection.
`BEGIN` and a later `ROLLBACK` would do the same with two more statements.

## Cost

Point reads and writes send the same messages as before. A read of a table with a generated key sends one more packet to each of its shards, and waits for no further reply.
One pgbench client on three shards, 4 s for each run, with both binaries running at once on a shared machine at a load of 30 to 110. The figures are the CPU time of router and shards for one statement.

| Statement | Before | After |
|---|---|---|
| Point read | 281 µs | 275 µs |
| Point write | 309 µs | 303 µs |
| Fan-out of 8 rows, assumed key | 2.29 ms | 2.35 ms |
| The same with a generated key; a goroutine sends `Sync` and reads the reply | 2.27 ms | 3.24 ms |
| The same; **the next holder of the connection skips the reply** (three runs) | 1.30, 1.44, 2.79 ms | 1.37, 1.75, 3.26 ms |

## Not covered

- Assumed keys outside the result, as docs/sql.md lists them. The log of removed keys would cover these.
- Rows that a write reads without locking them, if the entry is removed between its snapshots. PostgreSQL ends a write's snapshot with its execution.
- A shard that loses its last range between the snapshots is no longer searched. The read is repeated if its router knows of that cut by then, but not if its map is older.
