# The outcome of a commit was assumed

Found by an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A trigger ran `SET LOCAL synchronous_commit = off`, and a failover lost acknowledged rows | The router set it only when it connected | The commit guard restores it, after the deferred triggers have run. A two-phase commit restores it for the session, whose value `COMMIT PREPARED` uses |
| A draining router sent `57P01`, "had no effect", for a committed `INSERT` | The session ended between `Execute` and `Sync` | That `Sync` is answered. Any other `57P01` after an attempt to commit in the same request becomes `08007` |
| `COMMIT` failed with `25006` after writes on two shards and `SET TRANSACTION READ ONLY` | The router writes its records in the client's transaction | The change of the mode runs in a savepoint, whose release restores the mode |
| `statement_timeout` canceled the wait of `COMMIT PREPARED` for the standbys | A pooled connection had a default that the session lacked | A session applies the value of its own login. `transaction_timeout` is disabled too |
| `INSERT 0 2` preceded the error of its commit | The implicit commit followed the last statement of a simple query | The tag is held back until the commit |

The first fix ran `SET CONSTRAINTS ALL IMMEDIATE` before every commit. Unlike a commit, that makes the constraints immediate for the writes of a deferred trigger,
which stored a wrong sum (`commit-makes-deferred-constraints-immediate`). A commit on one shard now runs it only if a deferrable trigger can change `synchronous_commit`.
Such a trigger, and a commit on several shards, [restore the modes](early-deferred-triggers-nest.md) for those writes.

A writable coordinator was considered for the third. It is not enough, because every participant stores tags.

**Partly fixed:** `pg_terminate_backend` on a backend that waits for its standbys exposed its commit for the rest of the read lease.
The backend sends a warning first, on which its router now revokes the lease until a later heartbeat (`terminated-commit-is-read-and-then-lost`).
That leaves a read that overtakes the warning, and the other routers (`terminated-commit-is-read-through-other-router`). They need a trace on the server that precedes the commit's visibility:

| Trace | Verdict |
|---|---|
| The backend's locks, or `sessions_killed` | They change only afterwards |
| A flushed position beyond the last heartbeat | True after any write, so nearly every read would wait for a commit through the standbys |
| The size of the server's log, which has the warning | Exact only without `logging_collector`, and every read would have to return it. Not built |

**Attempt:** on the warning, the writer's router opened a connection, locked the two tables of the fence exclusively and committed through the standbys. Every router's reads then wait, and pay nothing otherwise.
The first build blocked in the heartbeat of that connection. Without the heartbeat, the script still failed in 2 of 3 runs on a busy machine, and also with the writer's router suspended:
the lock follows the commit's visibility, so a read can overtake it. It was dropped, because it also lets one signal stall a whole shard.

**Cost:** one or two more steps in the round trip of a `COMMIT`, and one to three in that of a two-phase commit. An autocommit write whose code can change the setting takes a second round trip. Not measured.

**Tests:** `trigger-disables-synchronous-commit`, `drain-reports-57P01-for-committed-write`, `commit-fails-after-set-transaction-read-only`, `statement-timeout-exposes-commit-prepared`,
`command-tag-precedes-failed-commit` and `router/clientsession_test.go`.
