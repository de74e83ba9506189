# A restored shard repeats generated keys of an intact shard

Found by an independent tester (a model). 0.3.0 has it. It is open, and no fix was tried.

**How it shows.** After a restore that loses commits, inserts get IDs that rows of another shard have, without an error.

**Cause.** The restore rewinds the shard's sequences. A value can be on another shard after a separate `nextval`, or an update of the shard key.

**Possible fix.** Run `SkipStoredValues` before the restored shard serves.

**Test:** `restored-shard-repeats-generated-keys-of-intact-shard`, which is expected to fail.
