# `cluster detach` left a slot on a standby that was down

Found by an independent tester (a model). The slot `pgrekey_spare` stayed on the customer's standby, where it would retain all later WAL, and the command reported success.

**Cause.** Only an agent dropped the slot, and only while the shard's group existed.

**Fix.** After any move, `detach` drops the slot on every listed server, and warns with the statement for each that does not answer. It does not fail, because a standby can be gone for good.

**Not covered.** `reshard cleanup`, which is for shards that are gone, and the stream's own slot on an absent former primary. Both were only read.

**Cost.** One connection to each server, and up to 5 s for each that is silent.

**Test:** `detach-leaves-spare-slot-on-absent-standby`.
