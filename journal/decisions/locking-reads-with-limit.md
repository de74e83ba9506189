# Locking reads with LIMIT on several shards

**Problem.** Each shard ran `... LIMIT 1 FOR UPDATE SKIP LOCKED` and locked one row, of which the merge returned one. With 10 rows and 10 workers, 5 got nothing.
`NOWAIT` failed, and plain `FOR UPDATE` waited, on rows beyond the limit.

| Option | Verdict |
|---|---|
| Lock everywhere, roll back to a savepoint, lock again | Not built. Other workers skip the surplus rows in between, and `NOWAIT` still fails. |
| One portal on each shard, fetched row by row | Not built. A shard's next row is known only once it is locked, so `ORDER BY` cannot be kept. |
| List candidates without locks, then lock by `ctid` or by sort key | Not built. An update in between changes both, although the row still matches. |
| **List candidates, then lock by primary key and shard keys** | Built. It is the loop of PostgreSQL's `LockRows`. The key columns route each fetch, so cuts need no special case. |

A row of a join is identified by the primary keys of all its tables: with the first table's alone, a fetch locked surplus partners.
A table without a visible primary key is identified by the hash of its row. Each fetch includes the rows that are already locked, so the last reply is the client's.
The same steps repeat a plain read after a data exception, because PostgreSQL computes the select list only up to the limit.

**Cost.** One pgbench client, 2 shards, distinct shard keys, `ORDER BY 1 LIMIT 1 FOR UPDATE SKIP LOCKED`, on 32 cores with a load average near 100:

| Locked rows before the first free one | 0 | 10 | 100 | 1,000 |
|---|---|---|---|---|
| Before, with surplus locks | 1.4 ms | 1.5 ms | 1.7 ms | 2.5 ms |
| After | 1.8 ms | 9.8 ms | 65 ms | 638 ms |

One fetch skips `LIMIT` rows, or any number of consecutive rows with one shard key. Larger probes would remove that cost, but lock surplus rows for a round trip, which is the original fault.

Wrong guess: `xmax` seemed useless, because it does not show the lock's mode. But `FOR UPDATE` conflicts with every mode, so its list of candidates now omits a row whose `xmax` is another running transaction.
A value that can also be a multixact, or one of the caller's subtransactions, stays a candidate. The other modes still take the round trips.
`go test ./internal/querypath/router -run '^$' -bench SkipLocked -benchtime 10x`, once, at a load average of 40:

| Locked rows before the first free one | 0 | 10 | 100 | 1,000 |
|---|---|---|---|---|
| `FOR NO KEY UPDATE` | 2.7 ms | 12 ms | 89 ms | 827 ms |
| `FOR UPDATE` | 3.6 ms | 5.5 ms | 2.2 ms | 4.7 ms |

## Other divided statements

- A cast around `min` or `max` runs on each partial result. If it fails there, the statement is refused, because the router cannot tell whether the total would fail.
- A `COPY` into a table with a foreign key to itself is one batch up to 32 MiB. A violation in an earlier batch of a longer one is refused.
- Refusing every multi-shard write that has a transition table would break audit triggers. So only a trigger that combines rows counts, and only when two shards really have rows.
