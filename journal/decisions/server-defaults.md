# Server defaults and WAL retention

## Retention

16 GB was 1 to 7 minutes of a hot shard.

| `max_slot_wal_keep_size` | Verdict |
|---|---|
| Unlimited | One stalled slot fills the disk of every shard on the host |
| The free space divided by the instance count | Safe, but the one hot shard among 12 gets a twelfth |
| **The instance's WAL plus a part of the unused space, every 5 s** | Safe if the agent stops, and in a simulation 1, 3 or 12 stalled slots of 12 reach the reserve within 5% |

An absent standby's slot now lasts for hours, and so would its `xmin`. No SQL function clears that, so the primary's agent sends an empty feedback message on the slot.

`max_connections` is stored in the group, because a standby with a lower value than its primary stops its replay.

WAL segments are 16 MB again outside a local cluster. [real-machines.md](../measurements/real-machines.md) measured 0.56 s from a standby's attachment to its first acknowledgement
with that size; `wal_segment_megabytes: 4` restores the shorter failover. Neither size was measured again.

## Optimizations measured alone

On 32 cores with a load average of 100 to 215 from other work. The virtual machine has no instruction counter.

| Code | Measurement | With | Without | Decision |
|---|---|---|---|---|
| `rpc/coalesce.go` | `BenchmarkDialer_Send`, CPU time of both sides, mean of 8 alternating runs | 1.11 ms | 1.27 ms | Kept |
| `pgwire/socket.go` | `bench router`, router CPU time per read, both builds at once: 32 threads, 5 pairs | 96.2 µs | 97.5 µs | Kept, for routers with few cores |
| | 4 threads, 2 pairs | 51.9 µs | 61.4 µs | |
| | 1 thread, 2 pairs | 31.7 µs | 34.2 µs | |
| `process/descriptor.go` | None. It was added for a suspected stall, and no gain was ever recorded | | | Deleted |
