# The cost of a route at 256 shards

`BenchmarkPlan_RouteAtWidth` routes prepared statements during a move from 64 to 256 shards with 4,096 ranges, with a cached lookup of one range.
It has no network, so a router adds its 13 to 30 µs of system calls, TLS and scheduling, which do not depend on the shard count. No router was measured with 256 real shards.

The change counts and lists a set of ranges by words, tests the listed ranges instead of intersecting two sets, and compares the next shard before it searches.
µs for each route, as the median of three alternating runs on a shared machine, before and after:

| | Half moved | All moved | Retired |
|---|---|---|---|
| Read by both keys | 1.5, 1.4 | 1.2, 1.5 | 1.1, 0.9 |
| Update by both keys | 1.3, 1.2 | 0.9, 1.3 | 0.8, 0.6 |
| Read by the old key | 25, 19 | 10, 7.8 | 8.4, 8.1 |
| Update by the old key | 12, 8.0 | 6.9, 5.6 | 6.3, 4.7 |

So a statement by the old key probably misses the targets of 20 µs for a read and 30 µs for a write. Half of its route still filters the list of all 256 destinations.
Building the destinations from the lookup's ranges would remove that, and is not built.
