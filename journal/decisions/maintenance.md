# Switchover and replacing a host

## Problem

Before this, the only way to move a primary was to kill it. That costs 08007 for every commit in flight and 40001 for every open transaction.
A host could be replaced only by a machine with the same name and address.

## How the primary learns that the routers are done

| Option | Verdict |
|---|---|
| Freeze the shard with the fence | Exists only per range and during a move, and a freeze ends before the router has read the reply to `COMMIT` |
| Ask each router over its admin listener | Exact, but a crashed router stays registered for 30 s, and a new one may not be yet |
| PostgreSQL's smart shutdown | Waits for the sessions, but cannot be cancelled when one of them does not end |
| **Routers disconnect, and the agent reads `pg_stat_activity`** | A closed connection proves that the router has its last reply. Needs no list of routers |

Only the last was built. A router whose view is late by more than 30 ms, and that has not used the shard for 0.4 s, is not waited for. It sees an ordinary failover.
Safety depends on none of this, because the switchover ends in an ordinary election.

A transaction that is pinned on another shard may still join the draining one. Otherwise it could hold the row lock that a draining transaction waits for.

The primary shuts down cleanly, so that the target ties for the longest WAL and the old primary needs no `pg_rewind`. After 0.4 s it is killed instead.

Wrong guess: that switchovers of different shards could follow each other at once. In the first rolling restart each took 0.17 to 0.34 s, but one write waited 1.57 s.
With 0.5 s between them the longest waits of two other runs were 0.59 and 0.63 s. The machine was shared, at a load average near 100, so that is not a controlled comparison.
One of those runs had 38 switchovers across every phase of a move, with cuts, rollbacks and 100 transfers per second: no client error, and no stream began a new generation.

## Replacing a replica

| Option | Verdict |
|---|---|
| Point the index at an empty host, as after a lost disk | Ten lines. But the shard cannot fail over during the whole copy, and the old instance can still acknowledge commits under the same name |
| Grow the group to four, then shrink it | Changes the quorum twice, which needs joint consensus between etcd and `synchronous_standby_names` |
| **A learner that then takes the index, under a new standby name** | The quorum sizes never change. The shard cannot fail over only between the swap and the new voter's second catch-up |

The new name is the fence. Without it, an old standby on a host that cannot reach etcd could be the only one to acknowledge a commit, and no voter would have it.

The first version ended the old standby's sender with `pg_terminate_backend(pid, 1000)` and then dropped its slot. That passed twice and then never finished:
the function polls every 100 ms, and the standby reconnects every 100 ms, so the slot was in use at every attempt.

## A silent primary together with a new leading controller

Every controller now runs the deciders. One that does not lead probes only the primaries, at half the rate, and the standbys once an answer is 0.1 s overdue.
By count that is a third more probes, where full probing from all three would triple them. It [now also probes the standbys](../bugs/next-leader-observed-standbys-late.md).

One shard; SIGSTOP of the primary's host, and of the leader a moment later; until the next acknowledged insert of an open session. The load average was 110 to 230.

| Leader stopped after | 0.3 s | 0.8 s | 1.1 s | 1.2 s | 1.3 s |
|---|---|---|---|---|---|
| Before | 3.07 s | 4.14 s | 3.87 s | 4.47 s | 4.09 s |
| After | 2.17 s | 2.49 s | 3.10 s | 2.96 s | 2.08 s |

A new session still took 4.1 to 4.7 s in four of five runs, because the router read the password verifier from the silent primary until its timeout.
That connection attempt now ends when the term changes: 2.3 to 2.9 s.

## Provisioning that took 11 s

In about one move of ten, one `pg_basebackup` took exactly 10 s longer. I first suspected our own connect and stall timeouts.
During a stall, `pg_stat_replication` showed the backup's WAL sender asleep, one segment behind the flush position, after two concurrent backups had each switched the segment.
On an idle primary nothing wakes it until the client's status message, which is sent every 10 s.
With `--status-interval=1` the slowest of 1,544 concurrent backups took 1.2 s; with the default, the slowest of 1,500 took 5.7 s.

Seen on the way and not changed: a move that starts right after `cleanup` reuses the ports of instances that are still being deleted, and retries for about a second.
