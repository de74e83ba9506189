# Exception handlers caught pgrekey's own errors

Found by an independent tester (a model).

**How it showed.** An audit trigger with `EXCEPTION WHEN OTHERS` lost its rows while the statement succeeded: after a move that added a lookup index, during a freeze,
for a row of another shard, and while a transaction on two shards waited for a lock.

**Cause.** The fence and the lookup trigger tell the router to repeat or refuse a statement by an error, and the router bounds lock waits by `lock_timeout`. The handler caught both.

**Fix.**

- `pgrekey.raise_refusal` raises `assert_failure`, which `WHEN OTHERS` does not catch, if other code encloses the trigger. The real SQLSTATE is in the constraint name, and the router restores it.
  `pg_trigger_depth() > 1` was the first condition, but it misses a function or a `DO` block with a handler, so the outermost frame of `PG_CONTEXT` is checked too.
- A statement whose stored code has such a handler, or is unknown, gets no `lock_timeout`. The lock monitor cancels it after the same time, and `query_canceled` is not caught either.
- A commit on several shards cannot be cancelled, so deferred triggers with such a handler get a `statement_timeout` of a minute instead, which also ends their deadlocks.

A handler that names `assert_failure` or `query_canceled` still caught them. So an `INFO` message now precedes each refusal, and the router knows its own cancellations.
If the batch succeeds nevertheless, the router fails the shard's transaction and continues as after the error. The message was first rejected, because it arrives after an autocommit write has committed.
A write that can reach such a handler, or unknown code, therefore commits in a second round trip, after [its deferred triggers](early-deferred-triggers-nest.md) have run.
A session-level advisory lock as the record was not built: every statement would have to clear and check it.

**Not fixed:** the router cannot postpone the commit for a handler that direct DDL has added, or for one in another language that a deferred trigger runs on one shard. The client then gets `08007` instead of an acknowledgement.
A direct client's handler still catches `assert_failure`.

**Cost.** Direct clients get `P0004` inside their functions and triggers. Fan-outs with such code no longer probe for locks, so a deadlock between two takes about 1 s instead of 20 ms. Not measured.

**Tests:** `trigger-exception-handler-loses-row-after-move`, `trigger-handler-catches-*`, `assert-failure-handler-loses-row`, `query-canceled-handler-loses-update`, `TestRefusal_IsNotCaughtByAnEnclosingBlock`, `TestRun_ExceptionHandlerCatchesNoErrorOfTheRouter`, `TestRun_DeferredExceptionHandlerCatchesNoLockTimeout`.

A second tester found that the postponed commit made a single write on several shards count as a transaction, which `REPEATABLE READ` refuses. Only a write on one shard now postpones it (`signal-handler-refuses-repeatable-read-write`).
