# Idle sessions kept their last statement

**Found by** an independent tester, a model.

**Symptom.** 200 idle sessions whose last statement had 4 MB gave a router an RSS of 1,082 MiB under a budget of 256 MiB.

**Cause.** The end of a request released the statement's reservation, but the session's `execution` kept the plan with its text.

**Fix.** The end of a request clears the whole `execution`. Each request pays for zeroing that struct.

**Test:** `idle-sessions-keep-last-statement`.
