# The confirmation of a view's definition deadlocked the pool

**Found by** an independent tester, a model.

**Symptom.** 56 of 150 concurrent first reads of a view at `REPEATABLE READ` got `53300`.

**Cause.** Each read held a connection while it waited for a second one from the pool's reserve, which the same reads had taken.

**Fix.** The confirmation takes an auxiliary connection. Those have their own limit, and their holders wait for no other connection. Other statements pay nothing.

**Test:** `repeatable-reads-of-view-deadlock-pool`.
