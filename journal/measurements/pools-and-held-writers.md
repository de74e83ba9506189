# Moves at the limits after the changes to the pools and the cuts

The changes are the rule for the routers' connection pools, and the hold of a pending cut's new writers in the routers. `01442b07` precedes them.

An idle machine with 32 cores (a virtual machine with AMD EPYC and 128 GiB) and a tmpfs. Its host has other tenants.
In each comparison, two commits alternate, three runs each and without a warm-up; the older is first in each pair. A cell lists runs 1, 2 and 3, and no run is omitted.
Steal time is how long the virtual CPUs waited for the host's during one command, summed over all cores, as the host measured it.

```sh
make postgres build && go build -o bin/bench ./bench
export TMPDIR=/dev/shm
```

## `bench wide`: 01442b07 and 34e3ef0f

```sh
timeout -s INT 220 bin/bench wide --gigabytes 0.2 --replicas 1 --script run --baseline 4s --final 1s
```

**`34e3ef0f` finishes three of three runs with no write over 2 s. `01442b07` finishes all three, but one has such a write.** No run had a client error.

| | `01442b07` | `34e3ef0f` |
|---|---|---|
| Steal, s | 8, 9, 2 | 3, 12, 66 |
| Checker | **Failed for `slow_write`**, passed, passed | Passed in all |
| Slowest write, ms | **2,033**, 565, 509 | 424, 1,183, 437 |
| Seconds | 101.6, 68.5, 74.6 | 72.1, 81.1, 87.1 |
| Preparing | 11.6, 8.8, 9.4 | 9.5, 9.7, 10.0 |
| Copying | 29.8, 21.0, 26.4 | 22.1, 26.8, 30.7 |
| Reversing | 8.2, 5.9, 5.2 | 6.7, 5.9, 7.2 |
| Checks before the verification | 20.9, 7.3, 8.8 | 6.9, 10.2, 13.3 |
| Verification | 9.0, 8.3, 10.0 | 9.9, 12.9, 8.9 |
| Cuts | 18.3, 13.7, 11.3 | 13.1, 12.0, 13.1 |
| Write p99 before the move, ms | 10.8, 10.2, 9.3 | 10.3, 9.2, 9.3 |
| During it | 116, 66, 64 | 63, 65, 68 |
| During the cuts | 144, 43, 40 | 58, 43, 47 |
| Longest pause of a range, ms | 372, 503, 335 | 231, 304, 297 |
| Slowest request that wrote during the cuts, ms | 830, 485, 166 | 204, 267, 301 |
| CPU-seconds of the routers | 184, 132, 140 | 135, 153, 167 |

The ranges of the times overlap, so neither a gain nor a loss is established; the medians are 75 and 81 s. The longest pause is shorter in every run.

**These runs do not show that the changes removed the slow write.** It was in `preparing`, as was the newer commit's write of 1.2 s, and not in a cut.
The run that failed was the first on its machine, and was slower in most phases with little steal time. Its cause was not examined.
