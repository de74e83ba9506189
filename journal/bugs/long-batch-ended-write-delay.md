# The write delay of an abort ended while the applier worked on a long batch

Found by an independent tester (a model).

**How it showed.** With 180 inserts/s and an applier of 25 rows/s, the delay rose to 62 ms and returned to 0. After 150 s the lag was 109 s, and no range had moved.

**Cause.** The delay doubled only when the stream advanced, which it does when the applier commits a batch. Under overload each batch is longer than the last, and one of 20 s counted as a stall.

**Fix.** After a batch of at least 4 s that applied less than half of its duration in writes, the delay becomes 0.5 s at once.
The stall timeout is twice the expected duration of the next batch, between 20 s and 5 minutes.
In one run of that load the writers fell to 8 rows/s 22 s after the script's start, and the range was back after 89 s.

Those two rules were not enough: after one short batch the delay stayed low for the whole of the next, and a run ended with 57 rows/s after 35 s.
So a delay that has begun now doubles without a further advance. The script then passed 5 of 5 runs.

Beginning a delay without an advance was rejected: every outage of an old shard would then slow the writers.

**Cost.** If an old shard fails during such an overload, the delay rises to 0.5 s, and stays for up to 5 minutes instead of 20 s.

**What remains.** The agents do not report whether an applier is working or blocked. So the delay begins only when the running batch has committed, and the script is marked as intermittent.

**Tests:** `long-batch-ends-write-delay`, `TestDelayController_DrainsApplierWithGrowingBatches`, `TestDelayController_DelayKeepsRisingDuringLongBatch` and `TestDelayController_RecoveryFromOutageRaisesDelayByOneStep`.
