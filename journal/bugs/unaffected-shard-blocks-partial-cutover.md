# The cutover of a partial move waited for a shard that it does not affect

Found by an independent tester (a model).

**How it showed.** With one such shard absent, `cutover` was blocked at "check the schema of shard".

**Cause.** `checkRecords` compared the definitions of every shard that had no verified catalog version, which before the first verification is every shard of the map. Later checks skipped the unaffected ones.

**Fix.** The first check skips them too. It costs nothing. The verification of reference tables still needs the first shard, which orders their writes.

**Test:** `unaffected-shard-blocks-partial-cutover`.
