# Failover

## Problem

A new primary must have every acknowledged commit, also when a replica returns with an old or empty disk. Writes must resume within 1 s of a crash
and 3 s of silence, and an overloaded machine must cause no failover.

## Who acts

| Option | Verdict |
|---|---|
| The controller runs `ALTER SYSTEM` and `pg_promote` on the replicas | Needs no agent, but a deposed controller's late "attach" undoes a detach, and SQL offers no fencing token |
| The controller calls agents over RPC with the term | Safe, but needs a service, retries and a persisted term for each replica |
| **Votes in the group's etcd value; agents act on their view** | One goroutine for each instance sees terms in order, and every step is a compare-and-set. Four etcd writes on the critical path |

Detection is separate: the controller probes PostgreSQL directly, so a dead agent does not look like a dead primary. Silence counts only while a quorum of
standbys has answered without a gap and received no WAL. Without the "no gap" rule, a controller that resumes from a pause would see the standbys answer first and start an election.
No election started while 80 shards were created on a machine with a load average above 100. Probing 240 instances costs the leader 30% of a core there.

## Timelines as terms

Votes compare (timeline, LSN), as Raft compares (term, index). That needs unique timelines, but PostgreSQL takes the first number without a local history file:
two successive winners that never heard of each other both create timeline 2, and `pg_rewind` cannot tell them apart if they forked at one LSN.
Stamping a term on each disk would order the votes but not help `pg_rewind`. So the controller allocates the number, and the winner writes empty history files for the numbers that it skips.
They must stay, because a standby fetches every history file in between.

A vote is the replay position after all local WAL is replayed. The receive position is available sooner, but it can end within a record and is reset by a restart.
The cost is that a voter with a replay backlog delays the election; [replay-backlog.md](replay-backlog.md) removes it.

An idle standby that is behind its receive position either has an incomplete record or has not yet read the rest. The first version decided by 250 ms without progress.
That was a clock in a safety rule: a startup process that was not scheduled for so long produced a vote without acknowledged commits.

| Option | Verdict |
|---|---|
| Restart the standby | Exact, but replays from the last restart point. Not built |
| Read the next record's length from `pg_wal` | Exact, but must choose the timeline's file and skip page headers. Not built |
| **Pause and resume the replay** | The startup process confirms the pause, so it has left its sleep, and it reads `pg_wal` before the next. The 250 ms are gone too |

## The WAL of a rewind

`pg_rewind` checks neither that the primary still has the WAL after the fork, nor that anyone has the WAL from the common checkpoint's redo position, and it deletes the target's copy of the latter.
The result then asked for a removed segment until the 10-minute timeout, and took a base backup. By the source, this affects any shard whose last checkpoint spanned more WAL than `wal_keep_size`; the tests reproduce it with that set to 0.
A `wal_keep_size` above `max_wal_size` would cost gigabytes on every instance, and would not cover a long absence. So the agent checks the fork's segment first, keeps the earlier ones by hard links,
and gives up after two seconds of "has already been removed". That last rule has no test of its own.

## Old disks

| Option | Verdict |
|---|---|
| A token for each start, on disk and in etcd | Detects a cold copy, but not a snapshot of a running instance |
| Always wait for all three votes | Safe with one old disk, but no failover when a machine is down |
| A restarted replica never counts | Two restarted replicas with good disks could never elect |
| **A quorum that has caught up since its start, or all replicas, or any quorum after 5 s; always at or above a watermark** | Exact with one fault. With two, the uncertainty is the age of the watermark |

That uncertainty could lose an acknowledged commit, so the last case now needs a proof. Always waiting for the third vote would stop a shard whose primary crashes while one standby is down.
Removing an absent standby from `synchronous_standby_names` first would be exact there, but not when two replicas restart together, and it makes commits depend on etcd.
No file content can prove that a disk is not a copy, but the kernel's identity of the files can: boot id, unique mount id, inode and change time, recorded in etcd.
A restore that skips unchanged files, as rsync's does, shows in the last WAL segment, whose change time then differs from its modification time.
The price is that after a reboot, two replicas wait for the third.

The watermark is the standbys' replay position as the primary reports it. The flush position would be fresher, but it can lie within a record that no vote ever reaches.
It is stored under one key outside the watched prefix; in the group's value it would wake every router 80 times a second.

## A replica that is being rebuilt

From the start of a rewind until consistency, a replica votes as empty, and the rule for all three votes took it for a disk that had nothing to lose. With an old disk on the primary, two kinds of commit could vanish.

- Those that it acknowledged while it streamed toward consistency. It now streams under a name outside `synchronous_standby_names`, and reconnects when it is consistent.
  An ordinary failover rewinds no voter, so it does not wait for that.
- Those that it acknowledged before the rewind. The first fix stored the end of its WAL, and voted with that position. Its primary had reached it, so a winner below it proved an old disk, and the election waited.
  The primary's flush position would be simpler to obtain, but can lie within a record that no vote reaches.

That rule detected the loss but could not undo it, since `pg_rewind` works in place. The next section replaces it.

From the kill of a primary and its agent to the next insert took a median of 166 ms before these rules and 168 ms after (64 alternating runs each, one idle shard, shared machine).
Seeded moves with `kill-host` varied too much to compare: medians of 0.89 and 1.33 s before, 0.96 and 1.32 s after. One wait took 3.26 s, with three clusters on ten shared cores; its cause was not established.

## Never destroying the second copy

A commit on the primary and one standby was lost with the primary's disk if that standby was being rebuilt. A base backup had the same window as a rewind:
the old data was deleted before the copy was synced, and the copy counted as empty until it had started. After three failed starts it also recorded no position.
Even when the third replica had everything, one vote with data elected nobody. Tests of all three cases left the shard without a primary until their 2-minute timeout.

| Condition for a rewind | Verdict |
|---|---|
| Never; always a base backup | Hours of reduced redundancy after most failovers of a large shard |
| Rewind a local copy of the data | Copies the whole shard too, unless the file system has reflinks. Not built |
| `pg_stat_replication` shows another standby beyond the fork | Forgets a standby that caught up and then failed, which is when writes wait for the rebuild. The election would also need a recorded position. Not built |
| **The stored watermark is beyond the replica's WAL** | Outlives the other standby. Every winner must already reach it, so a flag in the vote replaces the recorded position, and a rewinding replica can count toward the quorum |

The price is that a rewind right after a failover starts up to about 1.3 s later (one probe and one store interval, not measured). Writes do not wait for it, and the replica can vote meanwhile.
The agent waits for as long as the other standby replays, since catching up is nearly always faster than a base backup. A running backup is not abandoned when the watermark arrives:
it advances the replica's slot, so the WAL that the rewind needs may be gone.

A base backup with streamed WAL is consistent without the primary. So after `syncfs` and a rename to `synced_copy` it needs no marker and no recorded position, and a crash at any step leaves usable data.
At first `RENAME_EXCHANGE` installed it, which NFS and ZFS before 2.2 lack. Now two plain renames do, and a restarted agent finishes them.
A replica without data keeps the unsynced path, so that provisioning a layout costs no further `syncfs`.

Reading the code for this found three more gaps, which are closed. The last has no test of its own:

- `pg_basebackup` also copies a standby, so an agent that had not yet heard of an election could copy a former primary that had restarted from an old disk. The source is now checked afterwards.
- A diverged standby whose agent is dead can connect to a re-elected primary, and report a position of its own timeline. The probe now ignores a standby that has replayed more than it was sent.
- The old instance was stopped for the whole backup, so a silent primary had too few witnesses. It now runs detached until the backup is complete.

A rewinding replica and one other [can elect a primary](../bugs/no-election-during-rewind.md). The disk ID cannot prove that the marker is recent, so the agent remembers it.

## Measured

One shard on tmpfs, load average near 100, from the signal to the next acknowledged insert through a router:
crash 219 to 320 ms (10 runs), of which 70 ms is the scan of `/proc` that confirms the death, 50 to 90 ms the votes, and 12 to 36 ms the promotion;
silence 2.59 to 2.81 s (5 runs), of which 1.5 s is detection and 1.05 s the lease.

Restarting 240 instances first failed: each one scanned `/proc` by itself, and elections started seconds late. Concurrent callers now share a scan, and the restart takes 5 s.

## A slower set of faults

The long set's wait after a crash rose from 234 ms at p50 (`5fbef05`) to 536 ms (`83c9c9b`), on another machine. I suspected the rewind's new wait or the burst limit.
Three moves with only crashes, run back to back, gave 312 ms at both `576ed10` and `83c9c9b`, with maxima of 478 and 562 ms. So the machine is the likelier cause; the long set was not repeated at the older commit.

## A host that falls silent after it reports a crash

An election skipped its 5 s wait for the last vote only if the controller had started it. In one test run a restarted agent passed a partition, started the election and was then cut off, so writes waited 5.4 s.
The wait now ends after 1.5 s of the primary's silence, whoever started the election. The conditions on the voters' disks are the same as after 5 s.
