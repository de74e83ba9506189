# Row-level security hid rows from the copy and the verification alike

Found by an independent tester (a model).

**How it showed.** The login of attached shards lost `BYPASSRLS` after `reshard start`. `cutover` and `retire` passed, and a table with `FORCE ROW LEVEL SECURITY` was empty.

**Cause.** Only the plan checked the attribute. Afterwards the policy filtered every read of the move in the same way, so the layouts appeared equal.

**Fix.** Every session of the administrator and of the restricted role starts with `row_security = off`, which turns a filter into an error. The move waits until the attribute is back.
The functions that remove a moved row from its shard have it too.
Client programs do not get the setting: `pg_dump` chooses it itself, and a schema file expects the server's. The refresh of materialized views turns it on again, because their owners' policies define their rows.

**Rejected.** The same setting on the triggers that look for conflicting follower rows. It would fail every write of the application, and the router already detects a conflict that those triggers did not see.

**Cost.** None expected; not measured.

**Tests.** `revoked-bypassrls-loses-all-rows`, `revoked-bypassrls-loses-hidden-rows` and `revoked-bypassrls-loses-hidden-rows-in-resync`.
