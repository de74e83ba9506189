# Stalled clients

**Problem.** 42 idle holders of advisory locks, 38 paused readers or 42 idle transactions took a shard's pool, and other clients failed with 53300.

| Option | Verdict |
|---|---|
| A lower limit for transactions | Rejected. It costs throughput when nobody stalls, and short transactions still fail. |
| Extra connections beside the stalled ones | Rejected in general, since it doubles the demand on every shard's `max_connections`. **Used for advisory locks,** which are on one shard and must never be taken away. |
| A timeout for idle transactions | Rejected. It ends work that delays nobody. |
| Under contention, end the longest stall | Rejected. With more slow workers than connections, none would ever finish. |
| **Under contention, end the latest stalls beyond two thirds of the pool** | Built. Two thirds is below a single tenant's share, so that tenant's other clients proceed too. |

The same scan frees memory that stalled sessions hold, such as that of a message that never completes. In the tests, the waiting client is served after 5.1 to 5.3 s.
A client that reads or writes at least every 5 s is not stalled; only the tenant limits apply to it.

The cost is two atomic operations for each socket call. Router CPU time for a point read, with the memory accounting, in three pairs of concurrent runs on an overloaded machine: 109, 129 and 103 µs before; 113, 130 and 102 µs after.
