# Corrections of the time stored wrong values

**Found by** an independent tester (a model), before the release.

**How it showed.** A client's own `timestamp(0)` was replaced with the transaction's time. A trigger that compared a column which it had set to `now()` took the wrong branch, and the trigger of an audit table copied its shard's time.

**Cause.** A last `BEFORE` trigger replaced each value that equaled the shard's time. It could not tell where a value came from, and a scan of the code had to find every earlier use of the column.

**Fix.** SQL and PL/pgSQL code gets the right time at the read, from an [override](../decisions/function-overrides.md) or a [wrapper](../decisions/time-wrappers.md), and the analysis of assignments is deleted.
The correction remains only for the compiled `moddatetime`, on `UPDATE`. A later `BEFORE` trigger that uses its column or the whole row needs one shard.
The code that a deferrable trigger fires gets wrappers, because the overrides end with the statement.
That exposed a second fault: a wrapper around `DEFAULT CURRENT_TIMESTAMP` changed the digest of its table, because the text of a row quotes only the longer form. `TestRun_TransactionHasOneTime` shows it.

**Cost** (not measured). More definitions get a wrapper: an `updated_at` trigger that uses `CURRENT_TIMESTAMP`, and the defaults of a table that a trigger inserts into. Without it, their use on several shards is refused.
A statement that fires such a trigger on several shards is also refused if it reads `search_path`, which turns the overrides off. A tester found that with `current_schema()`, which now has an override
(`trigger-time-refuses-statement-that-reads-schema.sh`). The keyword `current_schema`, `current_setting('search_path')`, and a trigger that quotes the name `"now"` remain refused.

**Test.** `test/reproductions/time/time-correction-overwrites-supplied-value.sh`, and in that directory `trigger-compares-shard-time.sh`, `nested-trigger-copies-shard-time.sh` and `moddatetime-stores-time-of-each-shard.sh`.
