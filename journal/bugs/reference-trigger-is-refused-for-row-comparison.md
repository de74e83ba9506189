# A reference table's trigger was refused for comparing `NEW` with `OLD`

Found by an independent tester (a model). Under `IF NEW IS DISTINCT FROM OLD`, a trigger set `updated_at` to `clock_timestamp()` and wrote sharded rows. Each update got `0A000`. Release 0.3.0 ran it correctly.

**Cause.** The comparison counted as a read of every final field, so the copies compared the time.

**Fix.** A field is compared only if a read can follow its assignment. An earlier read gets [the incoming value](reference-trigger-reads-final-row-on-copies.md).
A comparison of whole rows does not count for a field that has a new time, UUID or sequence value, which differs from `OLD` on every shard.

**Cost.** That of the incoming rows.

**Tests:** `reference-trigger-with-row-comparison-is-refused` and `TestRun_ReferenceTriggerIsRefusedOnlyForDifferentReads`.
