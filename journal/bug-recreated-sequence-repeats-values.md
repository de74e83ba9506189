# A recreated sequence issued the same values on every shard

**Found by** an independent tester (a model).

**Symptom.** Direct DDL dropped a sequence and created it with another increment. The leader never interleaved it.

**Cause.** `FindUnrecorded` skipped every name that the map had, and the balancer skipped the record because its increment differed.

**Fix.** `FindUnrecorded` compares the declared increment too, and the leader replaces the record.

**Test.** `test/reproductions/limits/recreated-sequence-repeats-values.sh`.

**The first fix was incomplete.** A second tester recreated the sequence with the same increment. The balancer then used the dropped one's record, with its bounds and position, and `detach` rewound it.
`FindUnrecorded` now also examines each sequence that pgrekey has not altered: `recreated-sequence-gets-bounds-of-dropped-one`, `detach-rewinds-recreated-sequence`. That doubles the leader's reads of positions while a sequence has the application's own scheme.

**Still open.** The first of those scripts then failed in CI. If the balancer runs while only some shards have the new sequence, it takes that for an interrupted change and applies the old record.
Both scripts fail with a pause of 2 s between the shards, so both are intermittent expected failures. Not tried: storing each shard's OID of the sequence in the record.
