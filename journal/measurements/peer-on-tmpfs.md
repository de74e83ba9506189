# `peer` on a tmpfs, before and after the throttle's new baseline

`bench peer --script run --script native --baseline 4s --final 1s` with default settings, 2 GB, on a 32-core virtual machine. The two binaries alternated, under the later commit's benchmark.
"Host wait" is the time for which the machine's cores waited for its host during the whole run. It fell from run to run, so only the last pair had equal conditions.

| Binary | Host wait, s | MB/s | Copy, verification, s | Read/write p99 before, ms | During | Worst 10 s | CPU-s/GB without the load | Slowest write, ms | Native: MB/s, p99 during |
|---|---|---|---|---|---|---|---|---|---|
| `16df62f` | 405 | 33 | 37.3, 18.9 | 2.2/5.7 | 16.1/32.1 | 22.0/60.6 | 282 | 207 | 291, 67/101 |
| `f6cc1ff` | 205 | 96 | 13.7, 3.0 | 4.5/9.2 | 13.6/28.8 | 17.0/36.9 | 84 | 749 | 270, 50/58 |
| `16df62f` | 106 | 67 | 21.5, 4.7 | 2.3/5.6 | 6.9/15.5 | 8.3/21.1 | 143 | 146 | 389, 56/64 |
| `f6cc1ff` | 87 | 111 | 12.6, 2.4 | 2.9/6.8 | 5.5/10.8 | 5.7/12.3 | 87 | 522 | 308, 50/74 |
| `16df62f` | 9 | 118 | 11.7, 2.6 | 2.2/5.9 | 5.1/10.2 | 5.1/10.8 | 96 | 68 | 400, 27/50 |
| `f6cc1ff` | 2 | 116 | 12.2, 2.3 | 2.3/5.4 | 5.2/10.5 | 5.4/11.0 | 97 | 96 | 447, 34/48 |

The checker passed every pass. No pass was within the latency limit of 10 ms.

- **On a quiet host nothing has changed:** 116 against 118 MB/s. The later binary has 0.26 to 0.36 of native replication's rate, and the target is 1.
- With host wait, the later binary was faster. That agrees with the [simulation](../decisions/backfill-pacing.md#a-biased-baseline), but does not prove it: the waits differ, and so do many other commits.
- The slowest writes of 749 and 522 ms are unexplained. From planning to the last cut, the load's slowest writes in those passes took 139 and 42 ms.

An earlier attempt had 340 to 720 s of host wait in runs of 90 s, and four of its six runs timed out. There an unthrottled move reached 84 MB/s and native replication 75, with a write p99 of 88 to 98 ms before either began.
