# Row moves: graphs of cascades, and rows that return

## Cascades

Rows were deleted depth-first and inserted by depth. A row with two parents got the depth of the first, and failed with `23503`. Trees were refused.

| Option | Verdict |
|---|---|
| Order the rows by their old references | An `UPDATE` can add references, and a cycle has no order. |
| **Lock the closure, delete it in one statement, insert in the order of the tables** | Chosen. The tables of a cycle share one statement for each key. |

**Wrong guess:** that PostgreSQL checks foreign keys after all cascades. It interleaves both, so it refuses an `UPDATE` of a child whose cascade
would reach its own parent two steps later. The random test found this at once. The router accepts that statement, and every constraint holds afterwards.

## A row that leaves and returns

A writer whose snapshot precedes the commit finds a deleted row, whether or not it has waited for it. The check must be nearly free for single-shard writes.

| Option | Verdict |
|---|---|
| The moving transaction cancels the waiters | It misses a statement that reaches the row after the commit. |
| Read a counter before and after each write | One more step for each write. |
| The router remembers the counter | A stale value fails statements that overlapped nothing. |
| **Bind the existing final step before the statement** | Chosen. Its `STABLE` call sees the earlier snapshot, and its `VOLATILE` call the later one. A sequence skips both on a shard without returns. |

Backend CPU time of a single-row `UPDATE`, five runs of 5,000 on an overloaded machine: 141 to 172 µs before (median 168), and 154 to 177 µs after (median 164).

Repeating a statement inside a transaction needs a savepoint, which a router adds once it has seen a return. Until then such a statement fails with `40001`.
