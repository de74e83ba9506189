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

## `bench hot`

### The load that the machine supplies

One run of `4946eac4` for each load, with `--gigabytes 0.3 --script 'start --wait; sleep 3s' --baseline 3s --final 0s` and a timeout of 45 s. The hot source is offered 11,000 writes/s in each.

| Shards, replicas, rows | Writes/s + reads/s offered | Requests/s without a move | Write p99 before, during, ms | Steal, s | Result |
|---|---|---|---|---|---|
| 4 to 16, 3, text (the default) | 19,250 + 10,000 | **20,937** | 3,446, 18,890 | 29 | Timeout in the copy, with 445 errors |
| 4 to 16, 1, text | 19,250 + 2,500 | 21,679 | 12, 1,034 | 3 | Timeout in the copy, with 36 errors |
| 2 to 8, 1, text | 13,750 + 2,500 | 16,039 | 5.1, 57 | 1 | Passed |
| 1 to 4, 3, text | 11,000 + 2,500 | 13,527 | 5.9, 265 | 1 | Passed |
| 1 to 4, 1, text | The same | 13,530 | 4.8, 19 | 1 | Passed |
| 1 to 4, 3, narrow, 0.1 GB | The same | 13,527 | 5.5, 66 | 1 | Passed |

The errors were not examined; the interrupt may have caused them. **One machine does not supply the default load:** even direct clients' writes queue for 1 s within 3 s.

### The hot source alone: 01442b07 and 896e445a

The other three sources are omitted, and the hot one has 2,500 reads/s instead of about 5,700. It has its full write rate, a quarter of the default data, text rows and 3 replicas.

```sh
timeout -s INT 200 bin/bench hot --shards 1 --target-shards 4 --write-rate 11000 --read-rate 2500 --gigabytes 0.5 --baseline 4s --final 2s
```

**`896e445a` finishes three of three runs at the full rate, with no write over 0.6 s.**

| | `01442b07` | `896e445a` |
|---|---|---|
| Steal, s | 115, 6, 2 | 21, 2, 19 |
| Checker | **Failed for `client_error` and `slow_write`**, passed, passed | Passed in all |
| Client errors | 26, 0, 0 | 0, 0, 0 |
| Slowest write, ms | **13,564**, 1,288, 125 | 346, 429, 578 |
| Requests/s during the move | 13,550, 13,553, 13,595 | 13,540, 13,560, 13,505 |
| Seconds | 92.4, 27.7, 31.7 | 36.2, 41.0, 48.8 |
| Copying | 17.1, 8.4, 11.5 | 11.2, 17.0, 12.1 |
| First verification | 7.7, 3.1, 6.7 | 5.7, 8.8, 10.0 |
| Second verification | 4.5, 6.2, 4.9 | 6.4, 6.3, 12.6 |
| Cuts | 57.2, 6.4, 5.3 | 8.5, 5.0, 10.2 |
| Write p99 before the move, ms | 569, 5.7, 5.4 | 8.7, 5.7, 6.0 |
| During it | 9,228, 1,176, 46 | 286, 252, 457 |
| During the cuts | 9,320, 47, 31 | 42, 37, 75 |
| Longest pause of a range, ms | 619, 179, 118 | 200, 64, 329 |

The run that failed had the most steal time, and its writes queued before the move began. No run of the newer commit met those conditions, so this does not show that it would have passed.

**What is worse.** Each run of `896e445a` took longer than the older commit's two runs that passed, mostly in the copy and the verifications.
Two of them had more steal time, but the second did not. The cause was not examined.
