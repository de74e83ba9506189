# A recreated sequence issued the same values on every shard

**Found by** an independent tester (a model).

**Symptom.** Direct DDL dropped a sequence and created it with another increment. The leader never interleaved it.

**Cause.** `FindUnrecorded` skipped every name that the map had, and the balancer skipped the record because its increment differed.

**Fix.** `FindUnrecorded` compares the declared increment too, and the leader replaces the record.

**Test.** `test/reproductions/sequences/recreated-sequence-repeats-values.sh`.

**The first fix was incomplete.** A second tester recreated the sequence with the same increment. The balancer then used the dropped one's record, with its bounds and position, and `detach` rewound it.
`FindUnrecorded` now also examines each sequence that pgrekey has not altered: `recreated-sequence-gets-bounds-of-dropped-one`, `detach-rewinds-recreated-sequence`. That doubles the leader's reads of positions while a sequence has the application's own scheme.

**The second fix had a race,** which CI found. While only some shards had the new sequence, the balancer took that for an interrupted change.
It applied the old record's bounds, and stored overlapping original values, to which `detach` returned.

- With a lower `MAXVALUE`, the balancer now skips the sequence until the leader has replaced the record (`isRecordObsolete`), as it does with another increment. Shards whose definitions stay different can therefore share values.
- Otherwise it still gives each shard a class above the dropped sequence's values. That keeps a sequence unique that is recreated on one shard only, which OIDs in the record would not.
- `detach` keeps the classes if two shards declared the same `START` and have the same remainder, or if one has no original value.

Tests: `TestCluster_HandlesSequenceRecreatedShardByShard`, which calls the balancer between the shards, `slowly-recreated-sequence-gets-bounds-of-dropped-one` and `detach-rewinds-slowly-recreated-sequence`.

**The third fix skipped too much,** as a tester showed: a sequence with a higher `MAXVALUE` (`widened-sequence-repeats-values`), and the interval of a restored shard (`restored-shard-exhausts-its-interval`). Both keep their record now.
A sequence counts as restored if its OID is below those of pgrekey's tables, which a wraparound can falsify. Comparing its bounds with the others' `START` failed, because a recreated one can look the same.

**Still open.** If the dropped sequence had the application's own scheme, a new one can look like a shard's original interval or remainder. It then gets the old position and `MAXVALUE`: `recreated-sequence-gets-bounds-of-dropped-scheme` is an expected failure.

**Later.** [Object digests](../decisions/object-digests.md) replaced this mechanism, and closed what was open.
