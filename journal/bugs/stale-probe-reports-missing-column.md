# A stale router's probe returned the error of a retired shard

Found by an independent tester (a model), before any release.

**How it showed.** A router had missed the last cuts, the retirement and an `ADD COLUMN`. An `UPDATE` of that column by the old key got 42703 instead of 40001.

**Cause.** A speed change had removed the assertion before a probe, whose own condition repeats it. A statement that fails to parse never reaches that condition.

**Fix.** The change was reverted. Its gain alone had been within the noise.

**Not fixed.** A read has the same gap: `stale-router-read-reports-missing-column`.

**Test:** `stale-router-probe-reports-missing-column`.
