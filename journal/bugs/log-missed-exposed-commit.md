# The log's size missed an exposed commit

Found by independent testers (models).

**How it showed.** A read through another router returned a cancelled or terminated commit, which a failover then lost. Either the writer's role had `log_min_messages = error`, or an attached server overwrote an old log, as with systemd's `StandardError=file:`.

**Cause.** [A reader relies on the log's size](../decisions/terminated-commits.md), but checked only its own session's level, and not how the file was opened.

**Fix.** The size counts only with evidence that every warning changes it:

- The descriptor has `O_APPEND`.
- Each renewal of the lease finds that the server's level logs warnings, and that no role or database sets another. That covers clients that bypass the routers.
- A routed session checks its own level before each commit, which covers stored code. It lowers the level, or refuses the write if pgrekey's role may not. A client's `SET` of a higher level is refused.

| Option | Verdict |
|---|---|
| Set the level at the login | An application's role may not |
| Read the roles' settings only when the size changes | `ALTER ROLE` logs nothing, so sessions would keep their confirmed size |
| Let a quiet session write a `LOG` message before its commit | A heartbeat could confirm that size before the commit |
| Use the log only if pgrekey's role may set the level | It would slow down attached shards that have the documented grants, and miss direct clients |

A direct session that sets its own level remains invisible, as does a full disk. Both are stated in the guarantees.

**Cost.** None for a point read. One `current_setting` for each commit, one further step in a commit on several shards, and one catalog query for each renewal of a lease.
In a PL/pgSQL loop on PostgreSQL 18, this check and that of `client_min_messages` together added 2.6, 3.3 and 0.3 µs, and the query took 100, 51 and 52 µs. The shared machine had 22% steal time.

**Tests:** `role-log-level-exposes-cancelled-commit`, `overwritten-log-exposes-terminated-commit`, `terminated-commit-is-read-if-log-is-not-appended`, `TestRun_TriggerHidesNoCanceledCommit`, `TestRun_AnswersWaitForHeartbeatsIfARoleLogsNoWarnings`.
