# Old keys in the WAL without an index

**Problem.** A delete or a key change must reach the shard of the row's old keys, and the WAL has only the replica identity.
The first release built a unique index on the primary key and both shard keys with `CREATE INDEX CONCURRENTLY`: two unpaced scans
of each table on the serving primary, under a held xmin.

| Option | Outcome |
|---|---|
| An existing index that has all columns | Free. Still the first choice. |
| Build the index | It cannot be paced, resumed or built on a standby. Deleted. |
| `REPLICA IDENTITY FULL` | No scan, but 11 times the WAL for an update of a 3.2 KB row. Only for tables without a key. |
| A message from the fence's AFTER trigger | Not built. The messages follow all changes of a statement, so the reader would have to buffer the statement. |
| A message only for deletes and key changes | Not built. Any client could pass its own message off as a key change, and a key change under a disabled trigger would look like a plain update. |
| A message from a last BEFORE trigger, for every update and delete | Chosen. |

The newest message with the change's replica identity is always the trigger's, because no client expression is evaluated between the trigger and the write.
So no secret is needed. The trigger is `ENABLE ALWAYS`. A change without a message stops the stream, and the source is copied again once the trigger is restored.
The messages form a stack, since an application's trigger with a later name can write or skip other rows in between.

**Cost.** Backend CPU and WAL of single-row transactions in a PL/pgSQL loop on PostgreSQL 18, with the fence of a cluster outside a move.
Medians of 7 rounds of 10,000, on an overloaded machine; single rounds were up to 30% away. The wide table also had a BEFORE UPDATE trigger with the condition of the one that inlines values.

| | Index | Trigger | `FULL` |
|---|---|---|---|
| Insert, 3.2 KB | 28.6 µs, 3,781 B | 26.6 µs, 3,697 B | 26.6 µs, 3,697 B |
| Update of a small column, 3.2 KB | 20.1 µs, 336 B | 24.5 µs, 464 B | 27.1 µs, 3,593 B |
| Delete, 3.2 KB | 17.9 µs, 252 B | 22.0 µs, 421 B | 23.4 µs, 3,470 B |
| Insert, 5 integers | 12.8 µs, 287 B | 11.9 µs, 203 B | 12.6 µs, 203 B |
| Update, 5 integers | 15.8 µs, 216 B | 22.0 µs, 400 B | 16.8 µs, 248 B |
| Delete, 5 integers | 12.3 µs, 141 B | 16.7 µs, 310 B | 12.3 µs, 149 B |

At 11,000 updates per second the trigger costs 5% of one core. `FULL` is cheaper for narrow rows, but it changes what the application's own
subscribers receive, and fails with virtual or unpublished generated columns, so there is one path.
