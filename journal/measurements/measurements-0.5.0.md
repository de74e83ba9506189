# What the fixes of 0.5.0 cost a move

An otherwise idle 32-core virtual machine with a tmpfs, alternating between `87fac18` and `09672dd`. The latter precedes the check for terminated commits, which adds to every read.

`bench peer --script move --baseline 4s --final 1s`, every run:

| | MB/s | Read p99 during, ms | Write p99 before, ms | Write p99 during, ms |
|---|---|---|---|---|
| `87fac18` | 62.5, 106.1, 113.2 | 7.2, 5.0, 5.5 | 5.8, 5.8, 5.9 | 11.2, 9.3, 9.5 |
| `09672dd` | 100.4, 92.4, 114.5 | 5.7, 5.2, 5.6 | 6.3, 6.3, 5.1 | 16.8, 13.0, 13.9 |

The rate is within the noise. **The write p99 during the move is worse in every pair.** The changes were not measured apart.
A suspect is the check of definitions, which takes about 50 ms in a connection's first write and again after each DDL of the move.

`bench single-cut`, from 16 to 64 shards, had writes of over 2 s in three of three runs, and no other violation.
