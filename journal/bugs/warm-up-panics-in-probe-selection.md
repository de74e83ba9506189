# The warm-up before a cut panicked

Found by `TestProbe_IsPlannedBeforeTheCut`, and by an independent tester (a model), before any release.

**Cause.** Two changes passed their tests separately. One let the warm-up select a probe with a `probeState` that had no session, and the other made that selection search the shards through its session.

**Fix.** The warm-up has its own selector, which needs no state.

**Cost.** None.

**Test:** that one.
