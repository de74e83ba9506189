# Timers belonged to connections, not to requests

Found by an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A write committed long after `statement_timeout` or `transaction_timeout`, and an advisory call waited forever | Each repeated attempt had a new timer | The router has one timer for the statement, and cancels it as a client would. That never reaches a commit |
| A busy transaction failed, and an advisory lock was released, by an idle timeout | One connection is idle while the client works on another | Those connections have no idle timeouts, and the router enforces them |
| A deadlock between an advisory lock and a row lock, or in a cursor's second fetch, never ended | The lock monitor watched only a write's first round trip | It watches every batch of a session that has other connections |
| After a router's crash, the next holder of `pg_advisory_xact_lock` read rows from before the previous holder's commit | The lock's connection closed while a part was still committing or prepared | Each statement takes a mirror of the transaction's locks on its own shard, which lasts as long as that part |

Session-level locks are mirrored [only by the commit](session-advisory-lock-ended-before-commit.md). At most the latest 16 locks are.

A lock timeout for holders of advisory locks was rejected, because migration tools hold one while they wait long for tables. The monitor ends only real cycles.

**Cost:** a request that a cut or a failover holds now fails at its `statement_timeout`. A shard no longer ends the idle transactions of a suspended router.
A statement under a transaction-level advisory lock has one more step. Not measured.

**Tests:** `statement-timeout-is-ignored-on-several-shards`, `transaction-timeout-reruns-the-write`, `idle-*timeout-*`, `advisory-lock-*`, `advisory-and-row-lock-deadlock-hangs`,
`cross-shard-deadlock-in-cursor-fetch-hangs` and `TestRun_Timeouts`.

The router first measured `transaction_timeout` from the start of the transaction. PostgreSQL starts that timer when the setting becomes positive,
and now so does the router (`transaction-timeout-counts-time-before-its-set`).
