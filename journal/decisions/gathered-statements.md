# Statements that the shards cannot compute independently

## Problem

Of the ORM patterns in `test/drivers`, Django had 41, 49 and 46 of 102 refused before, at 50% of and after a move, and ActiveRecord 37, 46 and 41 of 104.
Most were joins along a foreign key, then `count(DISTINCT)`, `HAVING` and counts over subqueries. With the two decisions below and [cursors](cursors-and-dumps.md), no read is refused.

## Joins on a unique or foreign key

Every layout already requires that a unique key holds across shards and that a foreign key joins rows of one range, by the shard key or by a flag.
So two rows that name the same row by such keys have the same owner. This needs no new state in the map.

Equal constants do not count here, although they do for the shard key. In `SELECT count(*), (SELECT count(*) FROM lines WHERE invoice_id = 5) FROM invoices WHERE id = 5`,
every shard returns a row, and the merge would take the subquery's value from any of them. Groups of a nullable foreign key do not count either: its NULLs are on every shard.

## Everything else

Only the last option was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| More cases in the router's merge | `HAVING` alone needs PostgreSQL's operators, casts and collations in Go. |
| Temporary tables on one shard | They write catalog rows for each read, and fail in a read-only transaction or before `PREPARE TRANSACTION`. |
| `postgres_fdw` between the shards | It needs an extension and each role's password on every shard, and bypasses the fence. |
| One statement for each table | Several snapshots on each shard, so a transaction could be seen in part. |
| **One `UNION ALL` of fragments, then the rest of the statement over array parameters** | Chosen. Both are ordinary statements for the router, so the fence, the filter, the commit tags, hints and lookups apply unchanged. |

- **Types.** The router resolves none. Each fragment stays in the final statement, joined `ON false`, and a polymorphic function parses the text as that column's type, with its collation.
  Typed arrays would be faster, but flatten array columns, and a `RowDescription` has no collation.
- **Semi-joins without a second snapshot.** The read starts with empty lists of join values, and is repeated until its own rows add none. Only the last read is used.
  After three extra reads it drops the lists, because concurrent inserts could extend them forever.
- **Reference tables are gathered too,** from the first shard. The final statement's shard has them, but in a later snapshot.
- **Writes.** Gathering only the subquery is wrong: `DELETE ... WHERE NOT EXISTS (lines)` would delete an invoice that was inserted with its lines between the two steps.
  So the read also returns the matching primary keys, and those rows are [locked in the version of the read](../bugs/gathered-write-combines-snapshots.md).
  The first version left co-located subqueries in the write. They then had the later snapshot, so the statement could see a part of a transaction.
- **`plan` warns, and does not refuse,** if a statement begins to need a gather. It cannot know whether the rows fit.

## Measured

`go test ./internal/querypath/router -run '^$' -bench Run_Gather -benchtime 2s`, 4 shards, one client, load 24 on 32 cores:

| Statement | Prepared | Simple query |
|---|---|---|
| `sum(total)`, merged in the router | 0.77 ms | 0.98 ms |
| `sum(total) + 0`, gathered | 1.9 ms | 2.5 ms |
| A join with one semi-join | 3.2 ms | 3.1 ms |
| 100,000 gathered rows of two integers | 200 ms | 225 ms |

The intention was to delete the router's own grouping and sums. They stay, because a gather takes 2.5 times as long, and a re-key turns every sum by the old key into a fan-out.

Not solved: the gathered rows have no index, so a correlated scalar subquery over them takes quadratic time. A comparison with an uncorrelated subquery,
such as `total > (SELECT avg(total) ...)`, gathers the rows that it then rejects.
