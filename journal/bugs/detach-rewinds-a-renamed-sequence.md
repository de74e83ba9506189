# `detach` rewound a sequence that direct DDL had renamed

**Found by** an independent tester (a model).

**Symptom.** After a cutover, an abort, the rename and `detach`, shards with odd and even values repeated 48 of them.

**Cause.** The map had no record under the new name, and without its remainders `RestoreSequences` assumed intervals.

**Fix.** A sequence without a record stays interleaved if its original remainders differ. Continuing every shard above the limit was rejected: shards with intervals would then share all values.

**Cost.** None.

**Test.** `test/reproductions/sequences/detach-rewinds-renamed-sequence.sh`.
