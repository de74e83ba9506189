# One heartbeat for all routers

## Problem

Each router committed three heartbeats a second on each primary that it used: 150 with 50 routers, and 48,000 on 320 shards.

## Options

| Option | Verdict |
|---|---|
| The agent commits a heartbeat and stores its time, and routers read the remaining duration | SQL has only the wall clock, so a step of it would lengthen the lease. Reads would also stop with the agent. Not built |
| A router commits a row with a counter, which the others read | A row is also visible after a terminated commit, or one with `synchronous_commit = off`, and routers log in as the application's roles. It would need the check of the log and a proof of the router. Not built |
| The quorum's flush position has passed an earlier insert position | The standbys may have only a part of a record, and an election can judge a voter by its replay position, which that does not advance. Rejected |
| **The quorum's flush position has reached a later insert position** | Chosen. It stores nothing, and the application's own commits replace the heartbeats |

## Why a deposed primary's answer is never used

1. An election names a winner only when a quorum has voted, which detaches those standbys, and `ReadLeaseDuration` (plus the margin for clock rates) has passed on the leader's monotonic clock since the last WAL record reached any of those voters.
2. A router sends a query at the time t of its own monotonic clock, and reads the insert position P. A later query of the same session reads Q > P. Insert positions are boundaries of records, so a whole record R lies between them. It was written after P was read, and so after t.
3. That session then reads that as many synchronous standbys as a commit needs have flushed Q. A commit's wait ends on the same positions of the same WAL senders.
4. Those standbys and the primary intersect every quorum of voters, as for a commit. So R reached some voter after t, and by 1 no other primary accepts a write before t + `ReadLeaseDuration`.
5. The router uses an answer only if it had arrived before that time on the same clock, from the same incarnation of the server.

The steps use only the order of events and two durations, each on one monotonic clock. A delayed reply or a paused router only shortens the lease, because t precedes the query.

[Terminated commits](terminated-commits.md) need a second property of a heartbeat: the standbys have every commit that was visible when it was sent. Such a commit's record precedes P, so step 3 proves that too.
The proof reads no row, so a commit that is visible without a quorum cannot forge it. An answer that waits for such a confirmation still requests a commit at once, as does a new connection.

If the administrator lacks `pg_read_all_stats`, the standbys are more than 100 ms behind, or the function is missing, each router commits its own heartbeats as before.

Checked by a model that did not write it, against `syncrep.c` and the election's `haveLeasesExpired`; it found no counterexample.
The row of a stalled or detached standby keeps an old position, which cannot reach Q. A cascading standby has no row, and an excluded or asynchronous one has another `sync_state`.
A restart ends the session, and so discards P.

## Cost

A renewal is one query on an idle primary that another router has just confirmed, usually two under writes, and three if the router commits. A shared lease is a third of a second older than the router's own, so the next commit has 333 ms instead of 667, less up to 100 ms of step 3.
The queries still grow with the routers, but write and flush nothing.

| Commits a second on one primary, on a shared machine | Before | Now |
|---|---|---|
| 12 routers that only read, two synchronous standbys | 36 (computed) | 3.5 |
| 50 routers with 250 reads/s, three replicas; 87fac18 before | 210 | 6.1 |
| The same with 200 updates/s | 199 | 1.3 |

The last two rows count the heartbeats in 10 s of WAL, in one run each at a load of 90. The primary's processes used 3.8 and 5.9 s of CPU before, and 4.0 and 6.4 s now.
So on a tmpfs, where a flush is free, the queries and the counts of sessions cost as much as the commits did. The gain is in flushes, WAL and transaction IDs. A disk was not measured.
