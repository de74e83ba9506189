# A router planned with an earlier schema than the shards had

Found by an independent tester (a model). A replaced view was routed by its former query, and counted one shard's rows. A router without controllers stored the values of `COPY`
in the former order of the columns. After `CREATE SCHEMA`, `COPY` wrote to the table of a later schema in the session's `search_path`.

**Cause:** routers learn of a migration after the shards, and no statement checked that. A session's `search_path` was resolved once, at its `SET`.

**Fix:** each migration stores its ID as a constant of a function on the shards, which a session reads from the same catalog state as the views, also at `REPEATABLE READ`.

- A statement with a view or a user's function asserts its definitions' version between its Bind and its Execute, so after any wait for the migration's locks and before any row.
  A refusal makes the router read the definitions at once. They come from the shards, so this needs no controller.
- A statement whose text depends on the map's columns also asserts the map's version: a merge of `*` by ordinal or group, and an `INSERT` without a column list that gets a time default.
- `COPY`, and a gathered or evaluated statement with such a dependence, compare the versions first, because their derived statements cannot be planned again.
- `search_path` is resolved again after each migration, and in a migration's own transaction. Changing a schema's privileges now counts as a new version.

A transaction that keeps its snapshot also keeps its map, so at first any migration failed its next such statement (`unrelated-migration-fails-repeatable-read`).
It now asserts the version of the router's latest map if the statement's tables have the same columns there.

Checking every statement was rejected, because all traffic would stop if the controllers failed right after a commit. An assertion after the statement comes too late for a streamed result.
Keeping missing schemas in the path would have divided the plan cache by role, through `$user`. Row moves need no check: they carry the shard's own text of the row.

**Not covered:** a new trigger or policy on a table is unknown to another router until it reads the definitions, normally within milliseconds.
An independent tester (a model) showed that such a trigger then stored each shard's time (`other-router-stores-shard-time-after-new-trigger`).
A migration that makes a write read the time now raises the key version, which every write asserts, so the other routers read the definitions first.

**Cost:** one more step in those statements, one round trip before such a gather, and three before a `COPY`. Those that depend on columns wait for the map, and fail with `40001`
on a router without controllers. Not measured.

**Tests:** `replaced-view-is-routed-by-old-definition`, `other-router-routes-by-replaced-view`, `copy-writes-*`, `isolated-router-*`, `key-update-drops-assignment-after-add-column`
and `workflow/schemaversion_test.go`.
