# An upsert by a generated key was refused between cuts

**Found by** an independent tester (a model), before the release.

**How it showed.** `INSERT ... ON CONFLICT (id) DO UPDATE SET tenant_id = excluded.tenant_id` failed with `0A000` for some tenants, also when repeated.

**Cause.** The shard of the proposed row had the conflicting row as a follower row. Its owner confirmed it, so it stayed, and the fence refused its update. The search that redirects an upsert ran only after a successful attempt. The tester's guess, a missing row move, was wrong.

**Fix.** After that refusal, the next attempt parks the follower row and searches for its keys, which redirects the statement to the row's owner.

**Cost** (not measured). Such an upsert takes several more attempts.

**Test.** `test/reproductions/upserts/upsert-key-update-is-refused-between-cuts.sh`.
