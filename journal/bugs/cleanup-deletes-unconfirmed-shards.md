# `cleanup` deleted more shards than it had asked about

Found by an independent tester (a model).

**How it showed.** A move retired while the question was open, and its old shards were deleted too.

**Cause.** The command listed the shards again after the answer.

**Fix.** The request carries the confirmed names.

**Cost.** Negligible by reasoning; not measured.

**Tests:** `cleanup-deletes-more-than-was-confirmed`.
