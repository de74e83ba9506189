# Updates of a shard key

## Problem

A row whose key changes must leave its shard without firing delete cascades, and the rows that refer to it must follow. ORMs assign every column
in every `UPDATE`, so statements that set a key and change nothing must stay as fast and as exact as they were.

## Options

| Option | Verdict |
|---|---|
| Update in place, then move the misplaced rows without triggers | The log would carry a row that the shard never owned, whose final delete can remove the real row from a follower. |
| Update in a savepoint, capture the rows, roll back, apply | The foreign keys of the new row are checked on the wrong shard, and the rollback releases the row locks. |
| A `BEFORE UPDATE` trigger that diverts the row | Any such trigger makes every update of the table lock its row first. |
| **Run the `UPDATE`; if the fence refuses it, `DELETE ... RETURNING` the rows that leave, `UPDATE` the rest, `INSERT`** | Chosen. |

`RETURNING` is evaluated before the foreign keys' triggers. A function there deletes the referring rows first, so no delete action finds anything, and no privilege to disable triggers is needed.
Only rows that really leave are deleted: a concurrent update of a row that stays would otherwise find it gone and report 0 rows.
Tables with triggers are refused, because the application would get `DELETE` and `INSERT` events for an `UPDATE`.

## Exact values

The values travel as text, because the router computes the new keys from them.

| Option | Verdict |
|---|---|
| `value::text` | The first version. It trims `bpchar`, runs a user's cast, and left `SET quantity = 1.6` on a domain to the input function. |
| An explicit cast to the column's type, then the output function | It truncates a `varchar` that an assignment refuses. Used for literals and the other built-in types. |
| **A PL/pgSQL assignment, then the output function** | Chosen for the rest, and for cascades, whose two columns can have different types. |

## Seeing the row once

These tags now cover every transaction; see [atomic-visibility.md](atomic-visibility.md).
A statement takes its snapshots at different moments, so no commit order helps: it can read the source before the delete and the destination after the insert.

| Option | Verdict |
|---|---|
| Validate in a second round trip | Doubles the cost of every fan-out. |
| Report recent moves, and forget them after some time | Right only if the snapshots are closer together than that time. |
| **Both shards XOR one random tag into a value for the pair, and each reports its values in the statement's snapshot** | Chosen. It needs no clock and no cleanup, and a shard without moves sends nothing. |

A statement that was routed by a lookup repeats the lookup if a shard reports tags, because the row may have left for a shard that it did not visit.

## A cut during a row move

The [audit](../measurements/audit.md) recorded writes that skipped a moving row. The tags assumed that a row goes from one shard of the statement to another.
A cut between the `DELETE` and the `INSERT` can instead return the row to its source, and a cut during the statement can send it to a shard that the statement never addressed.

| Option | Verdict |
|---|---|
| Fail a row move whose map changes between its steps | It covers only the first case, and turns held writes into `40001`. |
| Repeat a write whose tags differ before and after it | It misses a read or write that reaches the source late, after the cut and the row move. |
| **A shard is its own peer, and each tag has the map epoch of its latest row move** | Chosen. A statement is repeated if a peer that it ruled out has a later epoch than its route. |

During a move, a write to a set of ranges on one shard now reports the tags too. That is one more function call in the same round trip; its cost was not measured.

## Wrong guesses

- A foreign key violation hides the fence's refusal, because its trigger fires first. Returning it whenever the rows could not be moved gave `23503` where PostgreSQL succeeds.
  The router now counts the leaving rows first.
- The differential test found `23505` for a row that moved to the other layout: it met its own follower row in the primary key. The stream deletes that row only after the commit,
  so the transaction now deletes it itself. Verification would miss that row, so these transactions wait while it takes its snapshots. After 3 s they continue and it is repeated, because its slots may be waiting for them.
  Parking the row would have needed no wait, but the applier does not look for rows that it did not park.
