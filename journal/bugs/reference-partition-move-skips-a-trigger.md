# A reference row that changed its partition fired its update trigger on one shard

**Found by** an independent tester (a model).

**Symptom.** A `BEFORE UPDATE` trigger copied a rate to sharded rows, and only the leader's rows got it.

**Cause.** The leader reports such an update as a delete and an insert, and the copies run those.

**Fix.** `checkReplay` refuses the write if such a trigger writes sharded rows. Updates within a partition are unaffected. [Other triggers](reference-partition-move-fires-other-triggers.md) followed.
Repeating the update itself was not tried: the reports do not say which delete and insert belong together.

**Cost.** That refusal.

**Test.** `test/reproductions/reference-triggers/reference-partition-move-skips-update-trigger.sh`.
