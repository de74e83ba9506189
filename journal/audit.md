# Audit of the promises

A language model that had written none of the code did this audit. No person has reviewed it.
It listed the promises ([guarantees.md](../docs/guarantees.md)), read the move, the failover and the router for interleavings that break them,
and recorded client histories during faults with its own client and checker (`test/audit`). It shares the cluster harness and the fault primitives with the other tests.
It did not read the SQL analysis, preflight or the deployment code, and of attached shards it read only the monitor.

## Findings

| | Promise | What happened | Found by | Fix |
|---|---|---|---|---|
| 1 | P2 | After `kill -9` of the postmaster alone, a backend that waited for its standbys made its commit visible. Another backend returned the row under a valid lease, and the failover lost it. | Reading; reproduced 2 of 2 times with a stopped backend | The agent holds the postmaster's death pipe open until it has killed the backends. |
| 2 | P2 | An `UPDATE` on several ranges waited for one row while the range of another was cut and rolled back. The stream replaced that row, and the statement skipped it: `UPDATE 1` instead of 2. | Reading; reproduced | The statement's filter locks each row's range, at the router's epoch, before the row. |
| 3 | P2 | An insert got 23505 for a value that the same client had deleted: 35 times in 129,000 operations. | Histories | The fence's check of follower rows, which was being written at the time. |
| 4 | P2 | That check missed a follower row that a stream had not committed yet: once in 62,000 operations, during a resynchronization. | Histories; reproduced | The router repeats the statement. Later, a barrier before it ([follower-rows-in-unique-checks.md](follower-rows-in-unique-checks.md)). |
| 5 | No operator | A leader that was paused while it ended one move dropped the streams of the next, which then never finished. | Reading; reproduced | `fence.RunExclusively` checks the shard's epoch and ends the session of an unfinished step. |
| 6 | No operator | Verification reported a difference when a unique value moved between the snapshots of two sources, because one row was parked. | Reading; reproduced | Verification counts parked rows, which was being written at the time. |
| 7 | No operator | The replaced agent of an attached shard, cut off from the controllers, ended its successor's sessions at each restart. | Reading; reproduced | It confirms its assignment by a linearizable read first. |
| 8 | Availability | A controller or agent that was paused inside a DDL transaction kept its table lock for as long. | Reading; the test was run only with the fix | `idle_in_transaction_session_timeout` of 1.5 s. |
| 9 | Cleanup | A standby that is promoted before it has dropped its copy of an ended move's slot keeps that slot for good. | Reading; the test creates the slot by hand, and no history showed it | The agent drops such slots once in each term. |

Options for finding 1:

| Option | Verdict |
|---|---|
| Check the postmaster's liveness in every read | SQL offers that only through a wait of at least 1 ms. |
| Let the election wait for the old primary's vote | It adds crash recovery to every failover, and a lost disk defeats it. |
| The router peeks for the backend's FATAL after each reply | The FATAL can follow at any later time. |
| Hold the pipe | Chosen, and [replaced later](postmaster-death.md). It costs nothing per statement. It needs a live agent, and while the agent is paused the orphaned backends keep serving and no election starts. |

For finding 2, repeating the assertion after the statement would also work, but back-to-back cuts of unrelated ranges would then starve a slow statement.

## Suspicions that proved wrong

One was tried; the others were refuted by reading the code against PostgreSQL's behavior.

| Suspicion | Why not |
|---|---|
| Overlapping transactions of 0.3 s starve the DDL's lock timeout of 100 ms (tried, 3 runs) | A failed attempt queues the clients and so aligns them. Longer ones could still starve it, and the timeout now grows. |
| `client_connection_check_interval` or a closed socket ends a wait for the standbys | That wait checks only for a cancel, a termination and the postmaster's death. The last one is finding 1. |
| A resynchronization omits a range that is closed in its snapshot, and the cut then aborts | A range closes only after its drain, so its follower rows are exact. |
| A multi-shard read sees a row twice when its key changes across a cut | The shard that gained a range refuses the read's epoch. |
| A standby with a stale view acknowledges commits of an unpublished winner | Every later quorum includes one of the two, on the higher timeline. |
| A router with a stale map reads from the old primary after it restarts as a standby | Its heartbeat fails there. |
| A delayed request of an earlier reader advances a watermark past a change | An empty request claims only an interval without changes, and is checked for continuity. |
| Counting the lease from the voters' last WAL ends it early | Every committed heartbeat is in the WAL that a voter already had. |

The audit's own mistake: its first run counted deadlocks as violations, but its transfers lock rows in random order.

## Histories

One virtual machine at a load average of 100 to 200 from other work, so the times say little. Every command of every run finished unaided.

| Seed | PostgreSQL | Code | Moves (aborted) | Faults | Operations | Violations |
|---|---|---|---|---|---|---|
| 1 | 18 | Before all fixes | 4 (3) | 29 | 24,875 | 5 of finding 3 |
| 2 | 18 | Before the fixes of 1, 3, 4, 6 and 7 | 11 (6) | 52 | 62,485 | 15 of finding 3 |
| 3 | 18 | Before the fix of 3, and **with the read lease removed** | 6 (3) | 34 | 42,066 | 15 of finding 3, and 4 stale reads, which shows that the audit detects them |
| 4 | 18 | Before the fix of 4 | 11 (4) | 64 | 67,854 | None |
| 5 | 15 | Before the fix of 4 | 9 (4) | 55 | 61,745 | 1 of finding 4 |
| 6 | 18 | All fixes (634ebc3) | 21 (12) | 93 | 119,417 | None |
| 7 | 15 | All fixes (634ebc3) | 22 (11) | 90 | 127,097 | None |
| 8 | 18 | 9018d4b | 10 (7) | 57 | 81,565 | None |

The default run of one move took 64 s on 2 cores.

The histories found two of the nine defects. The others need a pause at one particular point, or an attached shard, so random faults are no substitute for reading the code.
The audit injects one fault at a time, moves about 3 MB, and does not cut power.
