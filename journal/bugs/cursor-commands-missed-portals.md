# `MOVE` and `CLOSE` missed named portals

The finder was not recorded.

**How it showed.** asyncpg's `Cursor.forward` and `CLOSE` of a portal failed with `34000`. A portal still returned rows after `CLOSE ALL`.

**Cause.** In PostgreSQL a portal of `Bind` is also a cursor. The router's commands searched only the cursors of `DECLARE`.

**Fix.** `MOVE FORWARD` runs as an `Execute` whose rows are discarded, and `CLOSE` closes portals too. `FETCH` and other directions on a portal get `0A000` instead of `34000`.

**Cost.** The shards send the skipped rows to the router.

**Tests:** `move-misses-named-portal`, `TestRun_CommandsOnPortalsMatchOneServer`.
