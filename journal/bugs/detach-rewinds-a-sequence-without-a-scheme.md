# `detach` rewound a sequence that never had a scheme

**Found by** an independent tester (a model), before the release of the change that caused it: see [direct-ddl-is-not-checked.md](direct-ddl-is-not-checked.md).

**Symptom.** After `cluster detach` a shard issued its own values again. If the operator had set bounds meanwhile, `detach` failed with `22023`.

**Cause.** The leader interleaves a sequence that is equal on all shards, and each shard stored its position as that of the application's own scheme. `RestoreSequences` takes one remainder to mean disjoint intervals, and returned all shards but one to that position.
A sequence whose overlap `attach` had accepted got there too, after a rename or an upgrade from 0.1.0. Interleaving it is harmless, because every class starts above all issued values.

**Fix.** `DiscardOriginalValues` runs before the map gets the record. Such a sequence stays interleaved after `detach`, like one that was created through a router.
A flag in the map was rejected: plans and migrations rebuild the records.

**Cost.** One commit on each shard for each such discovery.

**Tests.** In `test/reproductions/sequences`: `detach-rewinds-directly-created-sequence.sh`, `detach-rewinds-overlapping-sequence-after-upgrade.sh` and `detach-discards-scheme-of-directly-created-sequence.sh`.
