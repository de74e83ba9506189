# Deferred triggers and foreign keys saw follower rows and missed returned rows

Found by an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| In a move, the delete of a reference row got a false `23503` at `COMMIT` | The stream delivered a referring row after the statement, which had found none to park | A follower always parks again before the commit. If a row arrives even later, and no owner has one, the error is `40001` |
| A deferred trigger's `UPDATE` skipped a row that left its shard and returned | Only the client's statements checked for returned rows | The router runs deferred triggers that write before the commit, with that check |
| A deferred foreign key got a false `23503` for such a row | The same | The error is `40001` if the router first sees the shard's count of returns after the commit began |

Reading that count before each commit would be exact, but would slow every transaction. At first a true violation therefore got `40001` once for each router after any row had returned, which made a comparison with one server fail now and then.
The check that follows each write reads the count anyway on a shard where a row has returned, and now reports it. So `40001` needs a return after the transaction's last write there (`earlier-returned-row-hides-deferred-violation`). Other shards send nothing more.

The first version ran the triggers early in every such commit, which loses the modes that stored code has set by `SET CONSTRAINTS`.
If the schema has such code, a commit on one shard stays plain. Its marker then saves the count of returns, and a deferred event of pgrekey compares it after each round (`deferred-trigger-skips-returned-row-beside-set-constraints`).
The first version missed two other inputs: the client's `SET CONSTRAINTS`, which also fires the triggers (`set-constraints-skips-returned-row`, `set-constraints-misses-referenced-row`),
and a deferred trigger that only locks rows (`deferred-trigger-misses-lock-of-returned-row`). Both now have the check. After such a trigger was queued, `SET CONSTRAINTS` takes two more round trips.

**Cost.** A single statement that can fire a deferred trigger that writes now runs in a transaction, which takes one more round trip. Not measured.

**Tests:** `deferred-foreign-key-fails-on-follower-row`, `deferred-foreign-key-misses-returned-row`, `deferred-trigger-skips-returned-row`, `TestRun_CommitOnOneShardKeepsConstraintModesOfStoredCode` and `TestRun_DeferredForeignKeyToReferenceTableKeepsTrueViolations`.

A second tester found that `current_query()` in a deferred trigger is now the router's call of `run_deferred_triggers`; in 0.2.0 it was NULL (`deferred-trigger-stores-routers-query`, an expected failure).
A commit on one shard is now plain for such a trigger, which then reads `COMMIT`. That is right in a transaction block, but the script's single statement still has a separate `COMMIT`, and a commit on several shards still has the call.
