# Router: cancellation and the read lease

## Canceling a single-statement write

A cancel signal that reaches the wait for standbys makes PostgreSQL expose a commit that a failover can lose. A single-statement write sends its
`Sync` with the statement, so the router cannot know whether the backend is still executing or already committing. Yet a slow write must be cancelable,
by its client and when it blocks a cut.

| Option | Verdict |
|---|---|
| Never cancel once `Sync` is sent | One slow statement blocks a cut for as long as it runs. |
| Send `Flush`, and `Sync` after the result | Safe, but adds a round trip to every write, with its row locks held. |
| Check `pg_stat_activity`, then cancel | The backend can start to commit in between. |
| Close the socket, with `client_connection_check_interval` | Never interrupts the wait, but leaves the outcome unknown. Used inside transactions, where closing means rollback. |
| **End the batch with a shared advisory lock on the backend's process ID, and signal only while holding it exclusively** | Chosen. The lock is released after the wait for standbys, so the signal cannot reach it. It costs one cached statement. |

With the guard statement removed, `TestRun_ReadLease/a_cancel_request_does_not_reach_a_commit` fails.

## When to check the lease

A check before sending is wrong for a router that pauses between the check and the write. The router checks after the answer has arrived and before it
forwards any byte: the snapshot precedes the answer, so an answer inside the lease is current. If the lease has expired, a heartbeat sent after the answer
proves the same, however long it takes. So standbys that lag by more than the lease slow reads down instead of stopping them.
A single-statement write also checks before sending, only so that it is held instead of ending in an unknown outcome.

A lease belongs to one `pg_postmaster_start_time()`: otherwise a paused router could validate a deposed primary's answer with a heartbeat to the same
address after it has rejoined and been promoted again. With the check removed, `TestRun_ReadLease/a_primary_without_its_quorum_answers_nothing` fails.

## Measured

4 shards of 3 replicas, 500 reads/s from pgbench, one run each, on a 32-core machine with a load average above 100: no client error,
and a slowest read of 1.15 s after SIGKILL of a primary and 2.26 s after SIGSTOP.
