# Reads of a terminated commit

## Problem

A signal ends a backend's wait for its standbys, and PostgreSQL then shows the commit. Only the writer's router got the warning.
Another router returned the write within its lease, and a failover lost it (`terminated-commit-is-read-through-other-router`).

| Option | Decision |
|---|---|
| A heartbeat after each read | Exact, but each read waits for a commit. Kept where the log is not a file |
| Compare the standbys' flush position with the primary's | Under writes they nearly always differ |
| Revoke the lease when the log grows | Continuous logging would discard every heartbeat |
| Search the new part of the log for the warning | Each backend would read the whole log, and the message is translated |
| **Report a changed size of the log, and confirm only that answer** | Chosen. The warning is written before the commit is visible |

A parallel plan cannot change a setting, so the router stores the confirmed size in the session after it has released the connection, at most once for each size.

## Cost

Measured on PostgreSQL 18 with three replicas, on a shared machine with a load of about 110 on 32 cores. A point read sends no further statement.

| | 87fac18 | With a second `pg_stat_file` |
|---|---|---|
| `assert_postmaster_alive`, three runs of 50,000 calls | 17 to 21 µs | 31 to 47 µs |
| pgbench point read through a router, two runs of 3 s | 0.82, 0.83 ms | 0.83, 0.75 ms |
| Heartbeats during about 7,200 reads | 11, 9 | 13, 9 |

One call on `/proc/POSTMASTER/fd/2` could replace both and remove that cost. It is not built: an exiting postmaster makes it fail with `42501`, which routers would have to retry.
