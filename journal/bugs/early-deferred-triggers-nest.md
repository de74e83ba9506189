# Deferred triggers that ran before the commit fired their nested triggers too early

Found by an independent tester (a model).

**How it showed.** A deferred trigger inserted an invoice and then its lines, and the invoice's own deferred trigger stored their sum. In a commit on two shards it stored 0.

**Cause.** The router must see the result of the deferred triggers before it prepares, and ran them by `SET CONSTRAINTS ALL IMMEDIATE`. Unlike a commit, that also makes the constraints immediate for the triggers' own writes.

**Fix.** That command selects all pending events before it fires the first. The router queues a marker event before each statement that can queue a deferred trigger that writes.
The marker's trigger fires first, restores the modes, and queues the next marker. `pgrekey.run_deferred_triggers` repeats this until a round uses no command ID.
Two probe triggers reveal a `SET CONSTRAINTS ALL`, and the router passes the names that the client has set since.

| Rejected | Why |
|---|---|
| Let `PREPARE` and the coordinator's `COMMIT` fire the triggers | `statement_timeout` does not cover them there, so nothing could end the deadlock of a trigger that catches `lock_timeout`. The role and `synchronous_commit` must also be restored afterwards |
| `SET CONSTRAINTS name IMMEDIATE` for one trigger at a time | It changes the order of events, and a recursive trigger still nests |

**Modes that cannot be restored.** PostgreSQL does not reveal a `SET CONSTRAINTS name` of stored code, and sets modes by name, which two constraints can share.
So a commit on one shard is plain if a deferred trigger can fire another. A commit that must run the triggers first is refused if that other trigger writes, and one of those cases applies to it
(`two-phase-commit-loses-constraint-mode-of-stored-code`, `constraint-with-same-name-makes-deferred-trigger-immediate`, `TestRun_PlainCommitKeepsModesOfNestedTriggers`). A mere check can still run at another time there: `two-phase-commit-runs-deferred-check-early` is an expected failure. No fix was tried; a refusal would also fail the commits that pass today.

**Cost.** Only with such triggers: a row in an unlogged table for each transaction and round, a scan of `pg_constraint` for each round, and for a fan-out a savepoint and a read of `pg_locks`,
because the marker assigns the transaction ID by which the router finds the shards that a statement has changed. Not measured.

**Tests:** `two-phase-commit-makes-deferred-constraints-immediate`, `TestRun_TwoPhaseCommitKeepsOrderOfDeferredTriggers`.
