# One index lookup for each change

**Problem.** The server's counters showed thousands of rows read for each applied change in three cases.

| Case | Reads for each change, before | After |
|---|---|---|
| A composite primary key, and a smaller index on a part of it | 19,800 rows | 1 row |
| No key, and an index on `inet` | 5,800 to 14,500 rows | 1 row |
| A deferrable primary key, whose rows pass through the parked table | 170 to 220 heap blocks | 21 heap blocks |

## Composite keys

The planner estimates one row for both indexes, and takes the smaller one. Only the last option was built.

| Option | Outcome |
|---|---|
| Custom plans | Planning for each row, and statistics miss a tenant that has grown. |
| `(a, b, c) >= (...) ORDER BY a, b, c LIMIT 1` | Needs every column's direction, collation and operator class to match, and an absent row passes all dead entries after it. |
| **Equality on the other columns, and an interval and `ORDER BY` on the last, with sorting disabled** | Chosen. The check of deferrable constraints already used it. |

`UPDATE` has no `ORDER BY`, so the statement finds the `ctid` in a subquery. For 100,000 updates in PL/pgSQL on a shared machine, that took 0.71, 0.71 and 0.71 s of CPU instead of 0.66, 0.48 and 0.51 s.
So a follower pays about 2 µs more for each update or delete by a composite key. Single-column keys and the application's statements are unchanged.

The first version of that subquery, which those numbers measure, had `LIMIT 1`. That was wrong: the parked table can have two copies of a row,
and the unchanged one returned to the table, as a stale or a deleted row. The subquery now returns an array.

An index that has the last column and omits another key column can still win, if the planner estimates one row for it too.

## Tables without a key

The map does not say which types have an equality, so each session reads which columns have a B-tree or hash index. The statement depends on which of them are NULL,
because `a = $1 OR a IS NULL AND $1 IS NULL` reads every NULL of the index. Indexes on expressions, and partial indexes with other predicates, are not used.
A deferrable key is used like a primary key, and the parked table gets an index on it.
