# Progress of writes on several shards

## Problem

- 40 clients on eight hot rows fell to 1 to 3 transactions/s. After 400 ms in the queue of the contention lock, statements ran without it, and deadlocked across shards.
- 300 clients that shared no row stopped for 10 s. Transactions that waited for a third shard had filled each pool's reserve.
- 7% of parallel `COPY` statements failed with `57014`, under the router's lock timeout of 20 ms.

## Row locks

| Option | Verdict |
|---|---|
| The contention lock without a timeout | One statement behind a long transaction stops all contended ones, and that transaction's next statement deadlocks with it. Not built. |
| Always one shard after another | An update by `id` would take 256 round trips. Not built. |
| One shard after another, after a failed probe | [Tried earlier](write-time-limits.md). The later snapshots have the commit that the first shard waited for, so every waiter is repeated after every commit. |
| **All snapshots first, then the locks in the order of shard names** | A waiter rechecks its rows as on one server, and is not repeated. |

An `UPDATE` takes its snapshot in `Execute`, so it can pause only inside the statement: in the function that already reports the snapshot's tags. Only another session can end that pause.
One such connection for each statement would deadlock on the pool, so a router's sessions share one for each shard and role. The order needs no agreement between routers.
Statements that compare no snapshots, such as `COPY` and `INSERT`, are simply sent in order.

A probe holds the later shards' rows for 20 ms, which would bound hot rows at 50 transactions/s. So a router omits the probes of equal statements for 1 s.
A timeout remains only where a waiter has locks on another shard, because a client's transaction can reach the shards in any order.

The `57014` is taken for the probe's timeout unless the router has canceled the request. The probable cause is that PostgreSQL's timer sends itself `SIGINT`, and that the next lock wait clears the flag that explains the signal.
A cancellation on the shard looks the same, and so only restarts a first attempt.

pgbench, three shards, 4 s for each run, both binaries at once on a shared machine at a load of 60 to 110:

| Transactions/s (longest) | Before | After |
|---|---|---|
| Hot rows, 1 client | 149 | 153 |
| 40 clients | 1 (11.4 s) | 56 (3.0 s) |
| 42 clients on three routers, two runs | 2 and 2 (11.2 s) | 66 and 75 (3.2 s) |
| 100 clients | 1 (13.5 s) | 43 (4.7 s) |
| 16 clients on their own rows, three runs | 754, 341, 230 | 746, 378, 226 |

Wrong guess: 42 clients that ran one `UPDATE` of the eight rows without the ordered `SELECT` reached only 1 to 4 transactions/s, which looked like a fault of the gates.
One server without a router reached 4 with 14 clients: each snapshot finds the rows in another physical order, and the statements deadlock there.

## Connections

A client's statements choose the order of a transaction's shards, so connections have no fixed order.

| Option | Verdict |
|---|---|
| Admit only as many transactions as one pool has connections | Free of deadlocks, but 42 open transactions for a router with 256 shards. Not built. |
| Exceed the limit for a transaction's further shards | Unbounded. Not built. |
| Detect the cycle and abort one transaction | An error for clients that share nothing. Not built. |
| **Only the holders of a few tokens may keep connections of the reserves** | A holder can reach every shard, so it finishes. 300 clients then reached 715 transactions/s. |

The tokens did not prevent every cycle, and [one rule for holders](connection-holders.md) has replaced them.
