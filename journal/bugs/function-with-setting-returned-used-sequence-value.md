# A function that read a setting returned used sequence values

Found by a reviewer of the manual (a model).

**How it showed.** On attached shards with an overlapping sequence, `SELECT generate_id()` returned ids that rows had, if the function also called `current_setting`.

**Cause.** The fix in `journal/bugs/overlapping-sequence-returns-used-values.md` assumed that code which reads a setting or the server's identity adds its shard's ID to the value, and ran it on any shard.

**Fix.** The exception is removed. A generator that does add its shard's ID also returns unique values on the sequence's shard.

**Cost.** A statement without sharded tables that calls such a generator needs that one shard, and its ids all have that shard's ID. Defaults and writes of sharded tables are unchanged.

**Tests:** `function-with-setting-returns-used-sequence-value`, and `TestPlan_RouteFindsAnOverlappingSequenceInStoredCode`, which had expected the exception.
