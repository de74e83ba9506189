# A deferred trigger wrote in a read-only transaction

Found by a developer (a model).

**How it showed.** After a write and `SET TRANSACTION READ ONLY`, `COMMIT` ran a writing deferred trigger and succeeded. PostgreSQL fails with `25006`.

**Cause.** The router restores the access mode before the commit, to store its own records.

**Fix.** If a writing deferred trigger can be pending, and the mode was set outside the client's savepoints, the triggers run before that.
A constraint violation in this run is left to the commit, which can tell whether a follower row caused it. If one did, the triggers still run in the writable mode.

**Cost.** One more round trip for those commits.

**Test:** `deferred-trigger-writes-in-read-only-transaction`, whose statements also passed on one PostgreSQL server.
