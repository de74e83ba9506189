# The copies miss an error that one firing of a reference table's trigger catches

Open. Found by a review of [another fix](reference-trigger-takes-other-path-on-copies.md). A handler skipped a write of sharded rows on the leader, and the other shards ran it.

**Cause.** A copy skips the trigger's write to a reference table, and so gets no error. The router refuses if that table has fewer changes than the trigger has firings.
A firing that changes several rows hides one that has failed.

**Not tried.** The leader would have to report the firing to which each change belongs.

**Test:** `reference-trigger-misses-error-of-one-firing`, which is expected to fail.
