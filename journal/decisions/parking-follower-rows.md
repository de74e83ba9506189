# Writers park follower rows

This replaces the barriers of [follower-rows-in-unique-checks.md](follower-rows-in-unique-checks.md) and the evictions of [row-moves.md](row-moves.md).

**Problem.** Key updates and `ON CONFLICT` waited for a barrier through all incoming streams. One suspended agent failed them after 10 s, and a resynchronization's
slot waited for a transaction that waited for that slot. No barrier can carry the transaction's own delete. Foreign keys to reference tables had no protection at all.

| Option | Verdict |
|---|---|
| Ignore every follower row in a conflict | Real duplicates would be accepted, and block the cut and the rollback. |
| Ask the owner, then delete the stale row | Verification would have to exclude such writers. In a table without a key, a later delete and insert cancel out, and the row is lost. |
| The trigger raises, the router asks, and the statement is repeated | One attempt for each row. |
| **The trigger parks and reports; the router asks the owners before the commit** | Chosen. Two or three attempts for any number of rows. Live and parked rows together do not change. |

The applier repeats on the parked table what matched no live row. A marker that switches it to its serial parking mode would slow it exactly when it lags.
The parking delete has no replication origin, so two logical messages hide it from the reader: after a cut, the former owner would apply it.

## Rows that the trigger cannot see

| Option | Verdict |
|---|---|
| The applier excludes writers while it commits | One slow statement stalls the stream, and a suspended agent the writers. |
| A trial insert as a dirty read | Narrows the window without closing it. |
| **Report each row before and after it is written; repeat if one had no visible conflict and was not stored** | Chosen. An exception handler can drop a row for another reason, so the fourth attempt stands. |

**Wrong guess.** The first version counted any visible row as an explanation. The applier can commit between the trigger's two queries, and
`TestRouter_KeyUpdatesRaceWithStreamsAndCuts` lost an insert in one run of three. Counting only owned and confirmed rows passed 12 of 12.

## Cost

One client, 2 to 3 shards at 50%, no standbys, PostgreSQL 18, on an overloaded machine (load 25 to 45 on 32 cores). Medians of 40, and one run of the last line.

| Statement | Barriers | Parking |
|---|---|---|
| `INSERT` | 0.45 ms | 0.53 ms |
| `INSERT ... ON CONFLICT DO NOTHING` | 11.3 ms | 0.83 ms |
| Key update to the other layout | 20.4 ms | 12.7 ms |
| The same for 10,000 rows | 4.6 s | 8.8 s |

The last line took 14.6 s at first, because each parked row changed `session_replication_role`, which discards the session's plans.
A row move now parks each batch in one call. Each row still runs several dynamic statements; the remaining time was not profiled.
