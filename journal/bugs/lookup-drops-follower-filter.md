# A join by the old key lost its follower filter

Found by an independent tester (a model).

**How it showed.** Between cuts, a join by the old key of a new customer returned one of the two rows of a transaction. It was a follower row, which a stream had delivered after the lookup.

**Cause.** The router combined the destinations of a join's tables after the lookups, and added the filter only if both layouts remained. A shard also lacked the ranges of a table for which a lookup had removed it.

**Fix.** A lookup only selects shards. Each gets the ranges and the filter that it has without lookups. That replaces the special case that restored the filter for probes.
Keeping the flag of the remaining destinations was rejected: it misses a table whose lookup has removed all its shards.

**Cost.** During a move, a join by a lookup column computes its destinations twice in the router, and has the filter as a statement with one table does. Point reads and writes of one table are unchanged.

**Tests:** `TestPlan_Route_KeepsTheRangesAndTheFilterAfterALookup`, `join-by-old-key-reads-follower-rows`.
