# Asserting the time limits

## Problem

Only plain inserts had a 2 s assertion, failover times were only reported, and the audit had no limit. All figures below are from an overloaded machine (load average 30 to 190 on 32 cores).

## Limits on a small machine

| Option | Verdict |
|---|---|
| A factor by core count | Weakens the limit on a small idle machine, and fails on a large busy one. Not built |
| Subtract the kernel's CPU pressure | Would count any waiting thread. Not built |
| **Subtract the lateness of the prober's own 5 ms timer** | Zero with a free core. It undercounts: one reference write took 1.67 s after a crash with 0.57 s of lateness, and failed an audit at load 170 |

The audit's own clients wait for each other's locks, so the limits apply to probes that run beside them.

## 6.5 s after a healed partition

I suspected TCP's backoff. But a power loss 16 s after a partition of 14 s held writes for only 1.8 s on the unchanged code, because a rewind on a tmpfs is fast.
6.5 s is the silence timeout plus the 5 s for which an election waits for an absentee if a voter has restarted and not caught up.
With the former primary kept in that state, writes waited 6.95 s. Without that wait, and with a recorded disk as proof that the leases have expired, they waited 2.74 s.
The logs of the original event were not available, so its cause is inferred.

## Reference writes

A verification held them for 10 s behind a paused controller, and without a limit behind a paused agent. The server now ends that hold after 1.7 s.
The plan, the repair and the preparation now share that hold. Only the leader holds; the other shards just wait for a prepared write.

The preparation held them while every new shard copied their rows.

| Option | Verdict |
|---|---|
| Copy freely, then compare as `resync` does | Not built. The last comparison scans every copy under the hold |
| Log the changes, and end the hold with the change of the map | Not built. A server cannot let that hold expire: a paused controller would still change the map |
| **Log the changes, and end the hold by marking the new shards as included on the leader** | The mark is the hold's last statement, so an expired hold cannot set it. The slowest write from the copy to a verification took 0.8 s (load 270) |

The log only names keys, whose rows are read again from the leader. Replaying it would need the position of each chunk's snapshot.
I first sent the mark from the statement's prologue, whose notices the router drops. The workflow's test passed, because the interval until the map changes is short; the router's test failed.

A router without the newest map kept the leader's lock for 10 s in each write. All its writes together now keep it for 1 s, and then fail at once with `40001`.

## Operations of 10 s in the audit

They are statements that lock the same rows on two shards. Sent in parallel, each can get one shard's rows, and a retry after the lock timeout can do so again.
Without any fault, three clients that updated the same 8 rows on 2 shards finished 75 statements in 20 s, the slowest in 4.3 s.

Sending to one shard after another, once a session has had a lock timeout, gave 81 statements and 4.0 s, and was removed. The probable cause is that the later snapshot
sees a commit which the earlier one does not, so the statement is repeated in parallel under a commit hold. It would have to keep its locks through that repetition.

Every commit wakes the other two statements on both shards at once, so each round can deadlock again, and each deadlock took a timeout of 0.5 to 1.5 s.
Now a first attempt waits for a lock for only 20 ms. Its repetition takes one lock for all contended statements, before its snapshots, so the commit hold runs under it too.
That lock for every statement would serialize those on different rows, and was not built.

| Three clients on two routers, load over 140 | 75 statements | Slowest |
|---|---|---|
| Random timeouts | 19.8 s | 4.3 s |
| **Short first wait, then the contention lock** | 1.2 s | 0.17 s |

The cost: a long statement that waits 20 ms for any lock runs twice.
The contention lock failed under 40 clients, and [an order of the shards](lock-order.md) has replaced it.

## Deadlocks across shards, and a paused router

Transactions that locked two shards in opposite orders waited 2 to 3 s, or for the client's own `lock_timeout`. A paused router kept the reference lock without a limit.

| Option | Verdict |
|---|---|
| A lock timeout of 1 to 1.5 s | Also aborts each chain of waiters behind a cut or a failover. Not built |
| Pass labels along the waits in repeated short attempts | Each attempt loses its position in the lock's queue, and repeats its work. Not built |
| An idle timeout on the reference lock | Also ends a client's open transaction, and a write that waits for another shard's failover. Not built |
| **Each router publishes its slow transactions as advisory locks** | Joins the shards' wait graphs, and an unpublished holder has no running router. A fast statement sends nothing more |

At a load average of 20 to 45, a deadlock ended after 0.95 s on one router and 1.1 s on two. A reference write waited 1.2 to 1.4 s (six runs) behind a router that was stopped in its commit.

Seeded moves with 70 pauses of a router then held a key update of the other router for 3.1 s: it waited for a prepared key update, whose coordinator the agents ended only after 3 s.
A timeout of 1 s for all would abort slow commits. So a router also publishes its slow coordinators, and the agents end an unpublished one after 1 s.

On a virtual machine with no other work, a reference write waited 1.9 s for a failover of 0.3 s. The new primary had recovered a prepared reference write, which its agent
resolved 1.2 s after the promotion. The first scan of a term had only recorded it; it now resolves it.

Not covered:

- A router reads only the shards of its own waiting transactions. A cycle over three routers and three shards, or through a deferred constraint, still ends after 2 to 3 s.
- A paused router keeps its locks on sharded rows, as a paused client does.

## The limits on 8 cores

`bench faults --parallel 1` ran 19 moves after these fixes, alone on a virtual machine. Two moves at once saturated it, and 5 of those 8 missed a limit or a timeout; that was the run with 70 pauses.

| Fault | Count | Result |
|---|---|---|
| A controller, agent or router | 92 | At most 1.39 s |
| A silent primary | 4 | Inserts waited at most 2.03 s |
| A primary's crash | 30 | **6 missed the limit of 1 s** |

In two of those, every step of the election was slow, and inserts waited 1.6 s. In four, only reference writes and a key update were late: 1.05 to 1.25 s, and once 2.75 s.
There the coordinator had crashed during a commit, and the last participant was resolved 1.6 s after its successor took writes. I did not find out why.
One of two audits on that machine also failed, by a reference write of 1.9 s during a crash.
