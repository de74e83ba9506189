# Faults on separate machines

## Problem

The local fault harness shares one kernel, one clock and a tmpfs. It cannot lose an unsynced write, leave a half-open connection, or step a clock, and its network has no round trip.

## Method

`bench/deployment` injects nothing, so it works with any way of causing faults. It finds outages from its probes and classifies them by the elections in its own view.
Joining them with the injector's timestamps was the alternative, but those come from another clock, and the clocks are stepped.

Every run had 10 virtual machines, as in [measurements-0.1.0.md](measurements-0.1.0.md). The deployment worked as documented at the first attempt.

## Runs

| | Faults | Result |
|---|---|---|
| 1 | None | 3 moves in 76 s. Passed |
| 2 | 21 random ones, a new one 4 s after the last had ended | **Not finished**: the cutover exceeded the 2 min that I had given each step, so no rows were checked. A cut needs every stream, and some shard was always recovering. The cuts ran at full speed 1 s after the last fault |
| 3 | 21, most timed by phase: 4 power losses of all servers, a replaced host and controller, clock steps, partitions, loss | 6 moves, 238,000 requests. Passed; findings 1 and 2 |
| 4 | No move; 4 crashes, 4 partitions of two hosts | Passed, but 12 of 14 failovers were over their limit; findings 3 to 5 |
| 5 | As 4, after fixes 3 and 5 and the first form of 4 | Passed; 5 of 15 over their limit |
| 6 | 39 kills and pauses of controllers, agents and routers during cuts | Passed; the longest wait was 1.25 s |
| 7 | Crashes and partitions, without a move and then during one, after all fixes | Passed; 0 of 21 over their limit without a move, 7 of 19 during it |
| 8 | 12, timed by phase: 5 power losses of all servers, 1 of a domain, a replaced host and controller, 3 clock steps, a one-way partition | 12 moves, 301,000 requests. Passed. The 11 faults that should have followed were scheduled too late, after the load |
| 9 | Those 11: power loss and partition of each controller, loss and delay, partitions of a host, a domain and the routers, a paused domain | 3 moves, 105,000 requests. Passed |

## Findings

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | After all controllers had lost power, a view missed a whole phase, and elections, for 10 s | A watch only receives, so nothing provoked the reset of its half-open connection until gRPC's ping, whose minimum interval is 10 s. A killed process closes its sockets, so no local test could see this | TCP keepalives every second |
| 2 | All six agents exited when they started before the controllers | The retried write of the host's entry searched etcd's history for its own effect, from an empty cache, and that history was compacted | Read first, and write only a change |
| 3 | 0.56 s from a standby's attachment to its first acknowledgement | PostgreSQL streams from the start of the segment, once on each timeline: up to 32 MB | Segments of 4 MB, as local clusters had |
| 4 | 0.25 to 0.3 s from the promotion to the attachment | Each router opened up to 48 connections to the new primary at once | A pool at most doubles. One connection until the first commit gave 0.1 s, but moved the burst onto the first requests |
| 5 | Two shards that had failed over took no writes for 4 s more | Their clients prepared a statement again, and the router described it on a third shard, which had no quorum | Avoid a shard whose heartbeat is overdue |
| 6 | A silence cost 2.55 s before the promotion began, leaving too little for a real network | The lease was counted from the votes | See below |

Reading the code for clock steps found two comparisons with `clock_timestamp()` that a backward step would have stalled for hours: the termination of idle blockers and the wait for direct writers.
No run hit them, and no test steps a clock for them.

| Median and maximum, without a move | Crash | Silence |
|---|---|---|
| Run 4 | 1.00 s, 1.35 s | 3.34 s, 7.14 s |
| Run 5 | 0.44 s, 1.08 s | 2.96 s, 3.41 s |
| Run 7 | 0.44 s, 0.58 s | 1.93 s, 2.09 s |

Fixes 3 to 5 were not run separately; their figures above are from the servers' logs.

### The lease

| Option | Verdict |
|---|---|
| Detect silence after 1.2 s | Gains 0.3 s, and makes an overloaded machine fail over sooner |
| Promote during the wait, and attach the standbys after it | Gains only the promotion |
| **Count the lease from the voters' last WAL** | Gains 1.05 s. A heartbeat that committed is in the WAL of one voter of any quorum. If they vote with what probes showed 1.05 s ago, no lease is left. Otherwise the old wait applies |

## Not fixed

- In run 7 the slow failovers had no single slow step. The promotion, the attachment and the first WAL each took up to 1 s.
  Later in that run the two hosts involved had 15 runnable processes on 4 cores and 8 to 17% steal, so I suspect the machines, but did not repeat it on larger ones.
- In run 9, all 8 silences took 3.1 to 3.8 s. Each came with a change of the leading controller, and the new leader must observe its own 1.5 s of silence. Probing from every controller would save about 1 s, for three times the probes.
- Primaries do not move back after a failover, so they collect on the hosts that failed least.
- A former primary needed about 10 s to rejoin, in `pg_rewind`. Its shard tolerates no second failure meanwhile.
- Provisioning waits for every replica, so a move cannot pass that phase while a host is missing: 35 s in run 3, until the replacement.

## On larger hosts

Two more runs used 8 cores per host and 4 per controller, with the product code of `74083ba`.

- Eight killed primaries and three cut-off domains, all during moves: crashes took at most 0.89 s (8) and silences 2.38 s (12), and the checker passed on 139,250 requests.
  The 4-core hosts' 2.3 s and 5.7 s did not recur, which supports the guess that they were short of CPU. The machines also differ between clusters, so it is not proof.
- One plan with a domain's power loss, four total power losses, a destroyed and replaced host, three clock steps, three partitions and a paused domain:
  12 moves (4 aborted), 66 elections and 227,038 requests, with no violation. Outages after a total power loss were up to 7.4 s. 4 of 10 silences took over 3 s (at most 3.6 s);
  those faults took a whole domain, with its controller.
