# The next leader observed the standbys too late

Found by an independent tester (a model). When the leader and a host were cut off together, elections began after 1.8 to 2.5 s, and writes waited up to 4 s.

**Cause.** A controller that did not lead began to probe the standbys only after the primary's answer was overdue, and an election needs one that has answered throughout the silence. An agent's vote could also go first to the lost controller, and wait 250 ms.

**Fix.** Every controller always probes every replica, at half the leader's rate. A process sends its etcd requests first to the member whose watch delivered the newest change.
In 10 rounds each, run side by side, writes waited 1.58 to 1.70 s instead of 2.18 to 2.62 s. With a load average over 300 on 32 cores, both versions exceeded 3 s, and the new one took up to 24 s. Separate machines were not measured again.

**Cost.** By count, 24 probes each second for a shard of 3 replicas, instead of 16.

**Test:** `failover/loss-of-leader-delays-failover`, which is still listed as intermittent.
