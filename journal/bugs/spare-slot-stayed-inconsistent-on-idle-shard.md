# A spare slot stayed unusable on an idle PostgreSQL 15 shard

Found by an independent tester (a model).

**How it showed.** The switchover of an idle new shard timed out with "no usable slot pgrekey_spare yet". The script timed out in 1 of 8 runs.

**Cause.** A slot that begins as a file must pass a record of the running transactions, and may not pass the stream's slot.
The keeper logged that record after the stream's slot, which on an idle shard advances only on request. It requested only the spare slot's own position.

**Fix.** While a slot at the stream's position is not consistent, the keeper logs the record and requests the end of the primary's WAL.

**Cost.** At most one more advance of a consistent slot when its keeper starts, on PostgreSQL 15 only.

**Tests:** `TestKeeper_MakesASlotConsistentOnAnIdleShard`, and `switchover-waits-for-spare-slot-after-wal-switch`, which depends on timing.
