# A shard that was lost during an index build blocked `abort` and `retire`

Found by an independent tester (a model).

**How it showed.** Both waited for the failed migration for ever, also with `--skip-verification`.

**Cause.** The migration ends only when its index is dropped on every shard of both layouts.

**Fix.** A layout that the running command closes without a verification is skipped.

A shard that was lost while a transactional migration committed blocked both in the same way, because the outcome was read from every shard. It is now read from the same remaining ones.
A lost coordinator is [another bug](lost-coordinator-owned-no-range.md).

**Cost.** Negligible by reasoning; not measured.

**Tests:** `shard-lost-in-index-build-blocks-abort`, `shard-lost-in-index-build-blocks-retire`, `TestWorkflow_AbortsWithoutANewShardThatWasLostInAMigrationsCommit`.
