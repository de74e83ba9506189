# One runner, the peer, and the endurance run

## Problem

Three runners moved a cluster under load, with different definitions of latency and CPU time, behind eight programs.
The peer had its own table, load generator and server settings, so its figures were not comparable. No run lasted longer than 30 minutes.

## The runner

| Option | Verdict |
|---|---|
| Latency from the recorded history | Exact, but on a deployment every operation must reach one machine first, and a running benchmark shows nothing |
| **Histograms every 250 ms** | At most 1% too high, and a phase's bounds are off by up to 250 ms. Local and deployed runs share all of the code |

The runner stays in `internal/demo`, because `pgrekey demo` uses it. A fault sandbox needs no implementation of its own: it is a local cluster whose steps are Go functions.

The load on bare PostgreSQL used to give every primary an equal share, although the whales' shard takes 57% of the requests at 4 shards. It now has the routed load's skew.

## The peer

| Option | Verdict |
|---|---|
| Its own servers and seeding | Other settings, priority and page cache; seeding for every run |
| **The cluster's serving shards, and new shards from its agents** | The same servers and load path, and the history checker also checks the peer's copy. Both systems pay for the fence's trigger |

It builds the secondary indexes after the copy, as a practiced operator would. Its clock ends when the standbys have caught up, without verification or cutover.

The first attached rehearsal showed that agents were assigned by name: two of three new shards had their applier on a machine of the old hot shard.
An attached shard now starts with the agent on its primary's machine. The gain was not measured.

## Endurance

- **Vacuum.** The age of a session misses slots and standbys' feedback, and the age of an `xmin` blames pgrekey for the application's own long transaction.
  The check records the horizon that the application alone would have, and measures how long anything else stays behind it.
- **Memory limit.** My guess was that 571 MB leave room for the routers' connections. In the first full-size rehearsal the kernel killed 4 processes of the hot source:
  its 131 processes had 429 MB of private memory. The run now allows each router 20 connections to a shard, and reports such kills.
- **Duration.** A fixed `--max-rate` planned a copy of 72 s, which took 147 s: the rate is per host, and a failover put two sources on one. The rate now rises at half of the duration.
- **Memory trend.** Medians of the first and the last third flagged an agent that went from 182 to 377 MB in those 147 s, which included its warm-up and that failover.
  The check now skips a phase's first minute, and starts from the first third's peak. Only a long run can tell whether that growth stops.

That rehearsal ran on 32 cores with a load average of 50 to 130. Its hot primary used 1.47 cores without a move, hence the limit of 3.

The first rehearsal on PostgreSQL 15.18 found a fault of the product. After a failover, every migration failed with `bad magic number in sequence "script_run"`:
a standby that is promoted before its next restartpoint resets a new unlogged sequence to a page of zeros. Version 18 does not. The sequence is now logged.
