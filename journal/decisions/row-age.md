# A point read without access to the server's files

**Problem.** An attached shard without the grants to read files cannot tell that [the postmaster has died](postmaster-death.md) or that [a signal has exposed a commit](terminated-commits.md).
So each answer waited for a heartbeat through the standbys, as it does with `logging_collector`.

**Decision.** A read by a unique key that returns one row depends on that row's version alone. If the standbys have the transaction that wrote it, no exposed commit has changed the answer:
an exposed update would show a newer version, and an exposed delete no row. The read's last condition compares the row's `xmin` with a setting of the session, and reports a row that is not older.
Only a report, or a result without exactly one row, waits for a heartbeat. The report has the `xmin` of its snapshot, which the router stores in the session once that heartbeat has committed.

- A missing setting reports every row, so a reset of the session is safe.
- Each new plan reports too, because exposed DDL can have changed a column or a grant. So statements that PostgreSQL plans each time gain nothing.
- The comparison is modulo 2^32 within the window up to the snapshot's `xmax`, so a wrapped ID can only cause a needless report.
- An exposed commit of direct DDL that invalidates no plan, such as the rename of an enum's label, is not detected. It changes no row.

| Option | Verdict |
|---|---|
| Compare the quorum's flush position with the primary's, in the read's round trip | Exact for every statement, but under writes they nearly always differ |
| Report each row's `xmin` to the router | A notice costs the backend a further send, and a hidden column would change every reply |
| The router passes the confirmed ID as a parameter | It would be a further parameter of every read |
| **A setting that the router updates after a report, at most every 100 ms** | Chosen |

**Result.** One attached shard with a synchronous standby on a tmpfs, 100,000 rows, one pgbench client of uniform prepared reads beside 200 updates/s.
Three alternating runs of 3 s, at a load of 190 on 32 cores:

| | p50, µs | Reads | Heartbeats |
|---|---|---|---|
| With the grants | 219, 219, 232 | 6,672 to 8,141 | 1 to 8 |
| Without them, before | 579, 636, 663 | 2,098 to 2,944 | One for each read |
| **Without them** | 207, 231, 244 | 4,319 to 5,702 | 10 to 39 |

The median is 1.05 times that with the grants, against a target of 1.3. The mean, which the busy machine dominates, is 1.5 times.
Lists, joins, absent rows and rows that are written continually still wait.

**Test:** `TestRun_PointReadWithoutFileAccessWaitsOnlyForARecentRow`.
