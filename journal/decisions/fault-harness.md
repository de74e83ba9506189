# The fault harness

Problem: inject process, network and disk faults into many local clusters at once, on a shared machine, so that no fault reaches anything else or outlives its run.

## Isolation

| Option | Verdict |
|---|---|
| nftables rules on the machine's loopback, removed by deferred calls | A killed run leaves rules and stopped processes behind |
| TCP proxies (toxiproxy) | Addresses come from etcd and `primary_conninfo`, so the product would need a second address for each listener. A proxy also acknowledges packets that a partition would lose |
| A network namespace for each node | Needs a second supervisor, and no longer tests `cluster up` |
| **PID, network, mount and IPC namespaces for each cluster** | Chosen. The kernel cleans up on every exit path. The cost is that each test runs its binary again inside them |

Wrong guess: that nodes with their own loopback addresses can be partitioned by address. Linux sends from 127.0.0.1 to all of them, and libpq cannot bind a source address.
The client is therefore identified by a cgroup, copied to the conntrack mark so that replies match too. Version 2 cgroups label a socket only at creation, which would need a hook in the supervisor;
`net_cls` also relabels existing sockets, so a poller suffices.

The kernel here has no netem. Marked packets are routed to a TUN device and written back later, which takes 90 lines and no further package.
`RLIMIT_FSIZE` was rejected for the full disk, because it raises SIGXFSZ and not ENOSPC; a tmpfs is shrunk to its usage instead.

## Measuring waits

The load generator's latencies do not show how long a cut or a failover holds a write: its connections are shared by all shards, and its hot rows are locked by a paused router's transactions.
Probes have their own connection for each router and shard, and insert rows of their own.

Wrong guess: that a partition ends when its rule is deleted. After 4 s of loss TCP's next retransmission is about 2.5 s later, and one run charged that wait (2.58 s) to the following controller fault.
The health check between steps now also requires that no connection is retransmitting.

## Does it find anything?

With the read lease extended 30 times, one move with `isolate-host-with-router` gave 98 `not_linearizable` rows. That kind was added for this purpose:
a random partition rarely leaves a router with the deposed primary and without the map.

## Bugs found

| Symptom | Cause | Fix |
|---|---|---|
| `verify` never began while the standbys were 2 s behind | It shared the cut's 500 ms probe, although it holds no writes | Its own timeout of 10 s |
| With a stopped agent and an exceeded `max_slot_wal_keep_size`, `CHECKPOINT` on the source hung for the whole test (7.5 min) | The checkpointer terminates the walsender and waits. The walsender blocks on sending its FATAL message to a full socket, where `wal_sender_timeout` is no longer checked. No WAL is removed meanwhile | `tcp_user_timeout = 30s` on the decoding connection. A reader that reads nothing for 30 s now reconnects |
| A source failover at 90% of a 1 GB copy repeated 44% of it | The standbys did not have the slot yet: PostgreSQL needs two records of the running transactions (15 s apart) and a worker that sleeps for up to 30 s | A standby's agent requests both until it has the slot, which then takes about 1 s. The unchanged test repeated 6% |
| Seeds 55, 81, 82: after `fill-disk` a standby never rejoined | It crashed while it received the first segment of a new timeline from its start. The partial segment hides the complete one, so its WAL ends before its minimum recovery point. The agent starts a standby detached, and waited 10 min, three times, for consistency | The agent reads "waiting for WAL" in the log, fails the start after 2 s, and takes a base backup after the third. Attaching the standby instead would save that copy, but would let a replica whose position is unknown receive WAL |
| Seed 46: a stopped leader held a rollback's writes for 3.1 s | A restarted controller rejoins as a learner and often loses its first proposal; etcd serves no client until it repeats that, 5.8 s later. Both other controllers had just restarted, so Raft had a leader but no member answered | The controller serves etcd's gRPC API itself. In a loop of "kill the leader, pause the next", 2 of 43 reads took 3 to 4 s before, and the longest of 58 took 1.02 s after |

The first guess for seed 46 was a stalled Raft stream, because the new leader's own requests failed too. They also go through the client ports.

After the slot fix, the source variants of the 90% test were changed to wait for the standbys' slots before the copy, and to fail if that takes 15 s. Otherwise their result depends on whether the copy outlasts the synchronization.
A failover within the first seconds of a stream still repeats that source's copy.

The first run of the 5-million-row scenario hit the fixture's general timeout of 6 min, 15 s after its commit, at a load average of 300. It has 30 min now, and passed in 6.5 min with a 323 MB agent and a longest wait of 0.6 s.

## Runs

All on a 32-core machine with a load average of 100 to 390 from other work. The checker found no lost, duplicated or stale row in any of them.

| Seeds | PostgreSQL | Faults | Failed | Silent primary over 3 s | Crash over 1 s |
|---|---|---|---|---|---|
| 1 to 42 | 18 | 554 | none | 3 of 30 (3.07 s) | 0 of 28 |
| 43 to 100 | 18 | 748 | 46, 55, 81, 82, which pass since the fixes above | 0 of 37 | 0 of 26 |
| 101 to 112 | 15 | 163 | none | 3 of 10 (3.26 s) | 1 of 10 (1.26 s) |
| 300 to 315, after all fixes | 18 | 218 | none | 0 of 7 | 0 of 12 |

A silent host needs at least 2.55 s: 1.5 s to detect and 1.05 s for the lease. That leaves little margin on an overloaded machine. Other shards' p99 was 30 to 115 ms; it needs an idle machine to mean anything.

After the lease was counted from the voters' last WAL ([real-machines.md](../measurements/real-machines.md)), seeds 2001 to 2102 ran 1,350 faults with no failure. The longest silence was 1.92 s and the longest crash 0.52 s.
Other shards' p99 was 50 ms with ten clusters on the machine and 7.6 ms with one, so it mostly measures the neighbors.
