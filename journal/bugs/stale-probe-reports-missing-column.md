# A stale router's probe returned the error of a retired shard

Found by an independent tester (a model), before any release.

**How it showed.** A router had missed the last cuts, the retirement and an `ADD COLUMN`. An `UPDATE` of that column by the old key got 42703 instead of 40001.

**Cause.** A speed change had removed the assertion before a probe, whose own condition repeats it. A statement that fails to parse never reaches that condition.

**Fix.** The change was reverted. Its gain alone had been within the noise.

A read and a description had the same gap. After an error of class 22, 3F or 42, the router now runs the assertion by itself, and repeats the statement if the shard refuses.
That costs such an error one round trip, and a successful read nothing.

**Tests:** `stale-router-probe-reports-missing-column`, `stale-router-read-reports-missing-column`.
