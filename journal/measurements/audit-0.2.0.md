# Recorded histories on release 0.2.0

An independent tester (a model) ran its own load and checker on commit 8f56f16, with partitions, power loss and blocked disks on one machine.
It added key updates across the layouts and back, `DELETE` followed by `ON CONFLICT DO NOTHING`, and triggers with `EXCEPTION WHEN OTHERS`. The checker detects 24 of 24 planted errors.

| Release | Seed | PostgreSQL | Operations | Faults | Result |
|---|---|---|---|---|---|
| 0.1.0 | 9204 | 18 | 17,996 | 0 | 11 rows lost by `ON CONFLICT`, 14 by a handler |
| 0.1.0 | 9207 | 18 | 22,668 | 0 | 2 rows lost by key updates, 8 by a handler |
| 0.2.0 | 9301 | 18 | 52,248 | 0 | Missed time limits |
| 0.2.0 | 9302 | 15 | 92,548 | 26 | Missed time limits; one `cutover` exceeded 120 s |
| 0.2.0 | 9303 | 18 | 34,357 | 16 | Passed |
| 0.2.0 | 9304 | 15 | 35,037 | 17 | Missed time limits |
| 0.2.0 | 9305 | 18 | 32,823 | 25 | A write waited 2.13 s, and a failover took 1.59 s |
| 0.2.0 | 9306 | 15 | 35,998 | 15 | Passed |
| 0.2.0 | 9309 | 18 | 52,938 | 23 | Passed |
| 0.2.0 | 9312 | 15 | 37,078 | 0 | Passed |
| 0.2.0 | 9313 | 18 | 45,101 | 19 | Missed time limits; two errors `58030` |

Seeds 9101, 9201 and 9202 overloaded the six cores, and were stopped unfinished. No data check failed on 0.2.0. The runs showed none of the eight bugs that the same tester found by reading the code.

Other tests shared the cores in 9301, 9302, 9304 and 9305, so those misses are not judged. Not so in 9313: a primary's disk was frozen for 5.2 s without an election, and writes waited up to 5.6 s.
Its two errors came from reading `postmaster.pid` on a failing disk. Neither was repeated.
