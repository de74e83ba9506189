# The next leader observed the standbys too late

Found by an independent tester (a model). When the leader and a host were cut off together, elections began after 1.8 to 2.5 s, and writes waited up to 4 s.

**Cause.** A controller that did not lead began to probe the standbys only after the primary's answer was overdue, and an election needs one that has answered throughout the silence. An agent's vote could also go first to the lost controller, and wait 250 ms.

**Fix.** Every controller always probes every replica, at half the leader's rate. A process sends its etcd requests first to the member whose watch delivered the newest change.
In the one traced run, with only the first change, the election began after 1.3 s. The limit of 3 s is not confirmed: all runs had a load average over 300, and exceeded it with and without the changes.

**Cost.** By count, 24 probes each second for a shard of 3 replicas, instead of 16.

**Test:** `failover/loss-of-leader-delays-failover`, which is still listed as intermittent.
