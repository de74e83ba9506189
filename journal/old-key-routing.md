# An application that knows only the old key

**Problem.** It saturates the cluster from the first cut on. `bench unchanged --baseline 4s --final 1s` on a tmpfs, on a 32-core virtual machine of its own:
three alternating runs of each binary under the same load generator. Each run was interrupted after 215 s, so none retired and the checker did not run.

| | 87fac18 | 8b434c9 |
|---|---|---|
| Read p99 before the move, ms | 2.3, 2.3, 2.1 | 2.0, 2.2, 2.0 |
| In `preparing` | 189, 38, 36 | 137, 133, 166 |
| In `copying` | 1,300, 316, 133 | 313, 316, 237 |
| Requests/s served at 50%, of 12,000 | 3,961, 3,569, 4,189 | 2,837, 3,161, 3,047 |
| Write p99 at 50%, s | 0.7, 0.7, 0.3 | 5.6, 6.0, 5.6 |
| Read p99 of the worst 10 s, s | 74, 101, 120 | 100, 103, 106 |

The queue grows without a bound, so the last row measures the length of the run. The rate at 50% is the figure to compare, and 8b434c9 is about a quarter lower.
The whales are 43% of the requests, and each is one customer with accounts on several new shards. The limit is missed in `preparing` and `copying` too, before any lookup.
