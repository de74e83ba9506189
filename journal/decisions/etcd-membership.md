# etcd members, clients and leadership

## A member with an old disk

Raft assumes that a disk forgets nothing, and a member cannot tell that its disk is an old copy. etcd notices only when the leader remembers a higher index, and then panics.
So a controller whose disk may be old uses it only if the others have no quorum without it. Otherwise it removes its member and rejoins as a learner, which takes about 1 s.
After a reboot of all, the members exchange their log positions, and the majority with the longest logs starts first. Starting all three at once would let an old disk and a lagging member outvote the third.

The first version treated every restart so, and used the disk anyway after 5 s. A test then read the old value of a committed key, and every restart left two voters for a second.

**No rule is both safe and live when a member is absent.** Let C be absent, B cut off for a while, and A rebooted. In one history, A and C committed nothing meanwhile, and A's disk is intact.
In the other they committed an entry, and A's disk was restored from before it. A and B have the same bytes in both. If they proceed, the second loses the entry; if they wait, the first is unavailable.
For the same reason a rebooted member cannot vote before it has caught up, so another failure in that time stops etcd under any protocol.

| Option | Verdict |
|---|---|
| Use the disk after a timeout | Loses the entry |
| Always wait | With one controller gone, every restart of another needs an operator |
| Remove an absent member automatically | Then both remaining disks have every entry. But a short outage changes the membership, and it does not help when two fail together. Not built |
| **Wait, unless the kernel's identity of the files proves the disk, or the operator declares it** | The proof is that of the replicas ([failover.md](failover.md)). A process restart is an ordinary Raft restart, so only a reboot can need the operator |

The ID is stored beside etcd's directory, since etcd cannot be read yet. A copy has the record but other inodes and change times. A member that etcd rejects deletes the record, so its next start rejoins.
Not detected: a node's whole directory that is moved aside, replaced by a copy that starts without rejoining, and moved back within one boot.
The operator's declaration is a file that each new process deletes. A flag would stay in a unit file and restore the old behavior.
The timeout had also hidden a deadlock in the start order: a learner with the longest log counted as a member that would start first.
The controller's systemd unit lost `ProtectSystem`, `ProtectHome` and `PrivateTmp`, because each start would get new mount IDs.
A killed leader now takes part in the next election. That took a median of 426 ms (350 to 664), against 491 ms (372 to 718) before, in 30 alternating runs each on a shared machine.

The removal follows a linearizable read: a leader that has just lost its quorum would log the removal and commit it when the member returns.

## Two lost disks

The manual said to restore one controller from a backup. Tried: the restored member exited at every start, because each restart beside a majority then removed the member ID that the backup has.
`--force-new-cluster` passes etcd's option of that name, but only when all other controllers answer without data, so a flag that stays in a unit file does not split a running cluster.
Doing so without a flag was rejected: two disks that are merely not mounted look the same, and may have entries that the third lacks.

## Wrong guesses

- Starting three new members at once took 2.2 s. Each asks the others whether it is already a member, and waits 1 s on a port that is open but not yet served. In name order it takes 0.4 to 0.6 s.
- Waiting for etcd's `ReadyNotify` made 3 of 5 rejoins take 7 s, because a learner's first proposal was dropped and is repeated only after 5.8 s. The promotion does not need it.
- Without that wait, asking the local server whether it is a learner was wrong: it says no until it has replayed the log. The member stayed a learner, and the next disk loss stopped the cluster. The member list of the cluster decides now.
- A write whose reply is lost is recognized in the key's history. Comparing values mistook another process's equal increment for our own, so each write has a random id.

## Clients

etcd's balancer keeps sending to a paused member until the gRPC keepalive fails, which takes at least 10 s. Each process therefore has one client for each member.
Requests move on after 250 ms. The watch runs on all members at once and merges by revision, which triples its traffic and removes the failover delay.

## Leadership

A lease-based election replaces a dead leader in 2 s or more, because leases have whole seconds and a new etcd leader extends them.
The leading controller is instead the etcd leader: 410 to 570 ms after SIGKILL in 5 runs, with a 400 ms election timeout. Leaders can overlap, so all their writes are compare-and-set.
