# What the fixes up to 54e65aa1 cost an unchanged application

An idle 32-core virtual machine (AMD EPYC, 128 GiB) with a tmpfs. Its host has other tenants. `ac89fdda`, before the fixes, and `54e65aa1` alternate, three runs each and without a warm-up; `ac89fdda` is first in each pair.
PostgreSQL is that of `make postgres`, which prefers 18; the runs did not print its version.

```sh
make postgres build && go build -o bin/bench ./bench
export TMPDIR=/dev/shm
timeout -s INT 75 bin/bench fence --clients 4 --rounds 5 --statements 300
timeout -s INT "$seconds" bin/bench unchanged --write-rate 2000 --read-rate 10000    # the default rates
```

`$seconds` was a share of the remaining time, from 384 to 489. Steal time is the difference in `/proc/stat` over one command, summed over all cores.

## `bench unchanged`

**`54e65aa1` finishes in three of three runs without a lost, duplicated or stale row and without a client error. The checker still fails each run, for writes that waited over 2 s.** It also fails both finished runs of `ac89fdda`.

| Commit | Run | Seconds | Steal, s | Requests checked | Lost, duplicated or stale rows | Client errors | Writes over 2 s | Slowest write, s | Checker |
|---|---|---|---|---|---|---|---|---|---|
| `ac89fdda` | 1 | 405 | 528 | | | 477 | | | Not run: the timeout of 385 s interrupted the verification of `retire` |
| `ac89fdda` | 2 | 388 | 368 | 3,729,042 | 0 | 0 | 29 | 3.6 | Failed: `slow_write` |
| `ac89fdda` | 3 | 395 | 89 | 3,830,521 | 0 | 8 | 48 | 4.5 | Failed: `client_error`, `slow_write` |
| `54e65aa1` | 1 | 380 | 9 | 3,561,767 | 0 | 0 | 144 | 9.9 | Failed: `slow_write` |
| `54e65aa1` | 2 | 356 | 4 | 3,260,817 | 0 | 0 | 59 | 4.3 | Failed: `slow_write` |
| `54e65aa1` | 3 | 489 | 308 | 4,507,750 | 0 | 0 | 104 | 5.5 | Failed: `slow_write` |

The 477 errors are all in the interrupted phase, and were not examined. The 8 are in the cuts from 50% to 100%; the one that was read is SQLSTATE 40001, "the transaction was rolled back because it repeatedly blocked the cutover of a range".

Requests/s served of 12,000, and the p99 of reads and writes in ms. A rate over 12,000 drains a queue.

| Commit | Run | Steal, s | p99 before | p99 in `copying` | Rate at 50% | p99 | Rate at 100% | p99 | Rate in `retiring` | p99 | Rate after `retire` | p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `ac89fdda` | 1 | 528 | 8, 20 | 480, 63 | 11,280 | 2,481, 298 | 9,420 | 7,948, 569 | Not reached | | | |
| `ac89fdda` | 2 | 368 | 10, 24 | 310, 87 | 12,899 | 1,165, 230 | 9,511 | 12,314, 737 | 7,738 | 35,710, 798 | 12,656 | 35,710, 426 |
| `ac89fdda` | 3 | 89 | 2, 7 | 125, 35 | 12,971 | 1,130, 230 | 8,959 | 11,372, 635 | 7,501 | 39,841, 847 | 12,843 | 39,841, 402 |
| `54e65aa1` | 1 | 9 | 2, 7 | 51, 28 | 11,824 | 1,287, 284 | 8,591 | 12,072, 1,097 | 6,114 | 45,796, 1,188 | 11,656 | 46,254, 471 |
| `54e65aa1` | 2 | 4 | 2, 7 | 11, 27 | 12,434 | 899, 254 | 8,043 | 9,795, 715 | 6,398 | 46,717, 1,013 | 12,018 | 47,184, 457 |
| `54e65aa1` | 3 | 308 | 2, 6 | 24, 38 | 12,062 | 2,506, 254 | 7,728 | 12,814, 775 | 6,583 | 68,866, 1,119 | 10,442 | 70,953, 586 |

**At 100%, `54e65aa1` serves less in every run:** a median of 8,043 against 9,420 requests/s, or 15% less. The ranges do not overlap, although it had less steal time in two of three pairs.
It also serves less in `retiring` and after `retire`, and has more writes over 2 s. At 50% the ranges overlap. Its read p99 in `copying` is lower in every run, but the steal time is not known by phase.

Neither commit keeps the rate at 100%, or a p99 of 10 ms during the move. From the first cut on, the cluster uses 24 to 28 of the 32 cores. From the cuts to 100% until the end of `retiring` the queue grows, so the later read p99 measures the length of those phases.

## `bench fence`

Backend CPU time of a routed statement, in runs 1, 2 and 3: as a multiple of a direct client's, and in microseconds.
The steal time was 0.14, 0.12 and 0.09 s for `ac89fdda`, and 0.08, 0.11 and 0.11 s for `54e65aa1`, in runs of 43 to 45 s.

| Statement | Multiple, `ac89fdda` | Multiple, `54e65aa1` | Change of the median | Microseconds, `ac89fdda` | Microseconds, `54e65aa1` |
|---|---|---|---|---|---|
| Point read | 1.99, 2.00, 1.97 | 1.90, 2.08, 2.01 | +1.0% | 163, 155, 144 | 165, 165, 149 |
| Point read with literals | 1.17, 1.25, 1.16 | 1.18, 1.20, 1.16 | +0.9% | 157, 180, 145 | 173, 165, 146 |
| Update | 1.55, 1.58, 1.52 | 1.60, 1.62, 1.57 | +3.2% | 180, 181, 168 | 187, 186, 172 |
| Insert | 1.82, 1.85, 1.81 | 1.83, 1.87, 1.84 | +1.1% | 204, 193, 193 | 209, 204, 188 |
| Delete | 1.51, 1.45, 1.45 | 1.53, 1.51, 1.52 | +4.8% | 154, 143, 150 | 160, 149, 153 |
| Transaction | 1.85, 1.87, 1.84 | 1.90, 1.90, 1.87 | +2.7% | 698, 725, 667 | 742, 724, 708 |
| Pipeline | 2.21, 2.09, 2.16 | 2.16, 2.18, 2.16 | +0.0% | 341, 307, 319 | 335, 317, 335 |
| In a move: point read | 2.03, 2.09, 2.08 | 2.03, 2.04, 2.03 | -2.4% | 172, 175, 163 | 163, 169, 160 |
| In a move: point read with literals | 1.20, 1.26, 1.22 | 1.24, 1.23, 1.24 | +1.6% | 170, 172, 166 | 164, 171, 164 |
| In a move: update | 1.72, 1.69, 1.69 | 1.72, 1.78, 1.73 | +2.4% | 221, 212, 206 | 213, 224, 219 |
| In a move: insert | 2.56, 2.46, 2.45 | 2.50, 2.55, 2.50 | +1.6% | 333, 293, 299 | 312, 299, 319 |
| In a move: delete | 2.12, 2.12, 2.13 | 2.08, 2.17, 2.00 | -1.9% | 262, 239, 244 | 240, 249, 218 |
| In a move: transaction | 2.19, 2.21, 2.24 | 2.22, 2.28, 2.14 | +0.5% | 1,001, 944, 935 | 927, 959, 847 |
| In a move: pipeline | 2.85, 2.80, 2.84 | 2.78, 2.92, 2.73 | -2.1% | 506, 441, 458 | 465, 480, 415 |

A point read shows no cost beyond the noise. The medians of the single-row writes differ by -2 to +5%. Without a move, each of the three is higher in every pair, by up to 5%, but their ranges overlap or touch.

## Not measured

- The cause of the lower rate at 100%. No change was measured alone, and no profile was taken.
- The phases in which writes waited over 2 s, and a rate at which `bench unchanged` passes.
- A router's CPU time and a client's latency for single statements: `bench fence` counts only the backends, for statements with both keys.
- A disk, separate machines, faults, and any commit after `54e65aa1`.
