# Another router missed a new trigger that supplies a generated key

Found by an independent tester (a model).

**How it showed.** Right after a migration had added such a trigger, a router that had not reread the definitions stored a duplicate primary key.

**Cause.** The router's plan decides which keys a shard reports, and only statements with views or functions asserted the schema's version.

**Fix.** A shard also stores the last migration that added a generated key to a table, or let stored code supply another one. Every write asserts that its definitions include it, between its Bind and its Execute.

| Rejected option | Why |
|---|---|
| Assert the version of every migration | Each one would hold all writes until the routers have reread the definitions, and fail some open transactions. |
| Raise the shards' epoch | The fence's assertion precedes the wait for the migration's lock, and a router without controllers would stop. |
| A guard in the row trigger | It cannot tell a supplied value from a generated one. |

**Cost.** One more prepared statement in each write's round trip on several shards, whose time is not measured. A transaction that waits for such a migration's lock can fail with `40001`.

**Wrong guess:** that a gathered write has no assertion. Its final statement has one, and `other-router-misses-new-trigger-in-gathered-write` passes on release 0.3.0.

**Test:** `other-router-misses-new-trigger`, which passed 12 of 12 runs.

**Later.** [Object digests](../decisions/object-digests.md) replaced this mechanism, and closed what was open.
