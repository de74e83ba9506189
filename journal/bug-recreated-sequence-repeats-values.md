# A recreated sequence issued the same values on every shard

**Found by** an independent tester (a model).

**Symptom.** Direct DDL dropped a sequence and created it with another increment. The leader never interleaved it.

**Cause.** `FindUnrecorded` skipped every name that the map had, and the balancer skipped the record because its increment differed.

**Fix.** `FindUnrecorded` compares the declared increment too, and the leader replaces the record.

**Cost.** None.

**Test.** `test/reproductions/limits/recreated-sequence-repeats-values.sh`.
