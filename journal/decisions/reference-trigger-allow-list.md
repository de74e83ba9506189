# An allow-list for the triggers of reference tables

This supersedes the analyses that the `bug-reference-*` entries describe.

## Problem

The leader runs a write to a reference table, and every other shard stores the changed rows and fires their triggers again.
The router predicted whether that would write other sharded rows than one server, and repaired some cases: it merged rows into one statement,
restored the incoming `NEW`, and reproduced `pg_trigger_depth()`. Sixteen fixes did not complete the list of unsafe forms.
`reference-trigger-misses-error-of-one-firing.sh` and `volatile-value-passes-between-reference-triggers.sh` still stored different values on two shards.

## Options

| Option | Result |
|---|---|
| Extend the analysis | Rejected. A miss stores wrong data. |
| Refuse every such trigger | Rejected. It also loses the plain case, a trigger that copies a price to sharded rows. |
| Accept only a form that is equal by construction | Chosen: `storedcode.CheckReplayable`. |

The first list was: `AFTER ... FOR EACH ROW`, no handler, no volatile input, no write of a reference table, and no read of a changed one.
That is not enough, because it looks at one trigger:

- Another trigger can fire it by a nested write. The leader then runs the nested firing first, and a copy runs it last.
- Another trigger can pass it a volatile value in a setting.
- A trigger of the written sharded table can read the changed reference table. Foreign key actions reach such triggers too,
  so they are refused only if a copy needs several statements for the changes.

## During a move

The fence skips follower rows for foreign key actions, but not for triggers. Even a trigger on the list therefore fails on the new shards,
also with a single cut. So `plan` refuses every reference trigger that can write sharded rows, and routers refuse its writes before they start.

## Locks and ties

A lock of a reference row is refused unless the router repeats it on the leader. That is decided for each execution, and not in the plan,
because a fan-out write first selects its rows in a step that does repeat the lock.

A view that keeps its name must have a total order. The digest of a view without sharded tables stays, because it lets
`SELECT ... FROM settings LIMIT 1` work.

## Rows without a primary key

A copy compared whole rows in a sequential scan. It now adds a condition for every column of every B-tree and hash index.
One static condition, `(a = $1 OR a IS NULL) AND (b = $2 OR b IS NULL)`, read 29,910 rows for 10 changes when `a` was always null.
So one more query for each changed row selects `=` or `IS NULL`, and the same changes read at most 50.
Writes of sharded tables, and of reference tables with a primary key, run no additional statement.
