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

An `INFO` message beside the error was rejected, because it arrives after an autocommit write has committed.

**Not fixed:** a handler that names `assert_failure` or `query_canceled`, and one in another language than PL/pgSQL.

**Cost.** Direct clients get `P0004` inside their functions and triggers. Fan-outs with such code no longer probe for locks, so a deadlock between two takes about 1 s instead of 20 ms. Not measured.

**Tests:** `trigger-exception-handler-loses-row-after-move`, `trigger-handler-catches-*`, `TestRefusal_IsNotCaughtByAnEnclosingBlock`, `TestRun_ExceptionHandlerCatchesNoErrorOfTheRouter`, `TestRun_DeferredExceptionHandlerCatchesNoLockTimeout`.
