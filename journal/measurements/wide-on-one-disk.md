# 64 to 256 shards on one disk

`bench wide --gigabytes 0.2 --replicas 1 --script run --baseline 4s --final 1s`, on an idle virtual machine with 32 cores and one ext4 disk.
The runs alternated in this order. `dfb0f48` has the changes of [wide-moves.md](../decisions/wide-moves.md), and all others since `16df62f`.

| | `16df62f` | `dfb0f48` | `16df62f` | `dfb0f48` | Target |
|---|---|---|---|---|---|
| Seconds | **Stopped** during the cuts, after 225 | 77.8 | 122.2 | 112.4 | 25 |
| Preparing, copying, reversing | 14, 83, 46 | 11, 25, 6 | 14, 39, 18 | 15, 30, 12 | |
| Checks before the verification, verification, cuts | 27, 17, over 38 | 9, 12, 10 | 17, 13, 18 | 14, 22, 15 | |
| Median and longest pause, ms | | 216, 805 | 103, 512 | 251, 554 | 50 |
| Highest lag, s | 83 | 16 | 24 | 27 | 1 |
| Write p99 before and during the move, ms | 13, 5,446 | 11, 89 | 10, 117 | 11, 97 | 1.5 times |
| Write p99 during the cuts, ms | 75 | 166 | 49 | 223 | |
| Slowest write, s | 10.1 | 1.0 | 3.1 | 1.2 | 2 |
| CPU-seconds of the agents and of PostgreSQL | 703, 3,315 | 247, 1,144 | 419, 1,773 | 342, 1,612 | |
| Seconds that the virtual cores waited for their host, in the whole run | 231 | 17 | 86 | 187 | |
| Checker | Not run | Passed | **Failed**: `slow_write` | Passed | |

Every target but that of the slowest write is missed. The host's load differed between the runs, so two of each give no reliable ratio.

The cuts took 3 to 8 s less, but their median pause doubled, and the writes' p99 during them more than tripled. The larger batches are the probable cause; they were not timed alone.
They were removed after these runs, and the benchmark was not repeated.

The lag includes the time in which a reader starts. Its highest values were during the verification, and their cause was not examined.
