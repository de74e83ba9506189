# Commits that become visible before the standbys have them

**Problem.** A backend that waits for its standbys stops waiting when the postmaster dies or a cancel arrives, and its commit becomes visible.
Another backend can return that row under a valid lease, and the failover can lose it. The first fix had the agent hold the postmaster's death pipe open
([audit.md](../measurements/audit.md), last in commit a7219ce). It needed a live agent with `CAP_SYS_PTRACE`, and did nothing for attached shards.
`TestRun_DeadPostmasterExposesNoCommit` has no agent, and got a wrong answer in all four of its cases: a read, a skipped insert, a unique violation and a locking read.

| Option | Verdict |
|---|---|
| Assert that a WAL sender lives | It learns of the death from the same pipe, so it can be scheduled after the reader. |
| `pg_sleep`, the only unprivileged call that polls the pipe | At least 1 ms, and skipped if the backend is descheduled past the end time. |
| Compare the parent process id | The kernel reparents after it has closed the pipe. |
| A heartbeat after every answer | Exact, but a quorum commit for each read. Used for the errors of writes only, which skip every later statement of their batch. |
| Read `/proc/PID/statm` | Exact, because a process loses its memory before its descriptors. 8.2 and 9.1 µs. |
| **`stat` of `/proc/PID/exe`** | Exact for the same reason. 4.2 and 4.9 µs. Chosen. |

The times are per call, from two runs of 100,000 calls in one statement on PostgreSQL 18, on a shared machine; an empty function took 0.2 µs.
A read makes the call inside its assertion, after its snapshot. A write can see later commits, so there it follows the statement; most autocommit writes [now omit it](fence-cost.md).
The pipe is no longer held, so a shard whose postmaster dies under a paused agent now fails over instead of running on its orphans.

The call needs `pg_read_server_files`. Hosted services do not grant that, and without it no SQL can tell in less than 1 ms that the postmaster is gone.
Refusing those servers would refuse most attached shards. At first it was a stated condition on their failover, which left the default unsafe.
Now each new connection to an attached shard asks whether its session can make the call. If not, each of its answers waits for a heartbeat that is sent afterwards;
concurrent answers share one. The cost is one or two quorum commits for each answer, and was not measured. `allow_asynchronous_failover` omits this, since it waives the promise.

**A fast shutdown**, as in a switchover, ends those waits too. The postmaster signals its backends one at a time, so one can read another's exposed commit while the postmaster is alive.

| Option | Verdict |
|---|---|
| Kill the primary if a switchover is forced | The target may then lack the last WAL and lose the election. Misses a router that wakes after the drain, and attached shards |
| Stop every backend, signal them all, continue them | An agent that dies in between leaves them stopped; misses attached shards |
| A marker file that the agent writes first | Misses attached shards and `pg_ctl stop` |
| **Read the status line of `postmaster.pid`** | The postmaster writes `stopping` before its first signal, whoever asked. Chosen |

The whole check went from 5.3, 5.7 and 7.9 µs to 11.2, 11.3 and 13.0 µs for each statement (three alternating runs of 100,000 calls, PostgreSQL 18, shared machine).
A smart shutdown writes the same status and then waits for the routers' sessions, whose statements now fail. So an agent treats a stopping primary as failed; an attached server needs a fast shutdown.

**`statement_timeout`.** PostgreSQL stops the timer before it commits, but a signal that has already arrived stays pending and cancels the wait.
The first guess was that single statements are affected too. They are not: their commit runs at `Sync`, and reading that message raises a pending timeout first.
An explicit `COMMIT` is now preceded by `SET LOCAL statement_timeout = 0` in the same round trip. The race itself was not reproduced; the test shows that no timer runs.
