# Routing by the old key built every destination first

**Problem.** A statement without the new key listed all new shards with their sets of ranges, and its lookup then removed all but one. With 256 shards and 4,096 ranges, a model measured 41 to 58 µs for that list on an idle core.

| Option | Verdict |
|---|---|
| Read the lookup first, and build only its shards | Not built. It still scans every range for each shard's set, and the list decides whether a lookup is needed at all |
| Store the list in the map | Not built. Maps are copied by value and then changed, so it could be outdated |
| **One cached list for each planner, compared with the layouts and the moved ranges on each use** | Chosen. The comparison is 512 bytes |

`go test ./internal/model/shardmap -bench AppendDestinations`, at about 50% of a move from 64 to 256 shards: 148 kB in 258 allocations before, and none after, in 0.5 to 0.8 µs.
The machine's load was over 200, so the earlier time (0.8 to 1.1 ms) is no fair comparison.

The removal of the other shards no longer builds a map of all names. That was not measured by itself.
