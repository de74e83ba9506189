# Failover past a replay backlog

## Problem

One reader that blocked replay on one standby made a failover take 30.6 s. Commits wait only for the flush, so nothing bounds a backlog.
I first took the vote for the only wait. There were three:

1. The controller counted a moving replay position as WAL from the primary, so it detected no silence during a replay.
2. A vote needed the end of the replay.
3. With the old primary gone, the lagging standby is the only one that can acknowledge, and PostgreSQL requests the new timeline only after it has replayed the old one.

## Options

| Option | Verdict |
|---|---|
| End the blocking queries, and resume a pause | Built. It does nothing for the backlog that they leave |
| `max_standby_streaming_delay = 0` while detached | A blocked startup process does not reload it. Not built |
| `synchronous_commit = remote_apply` | Adds replay to every commit, and `ANY 1` still lets one standby lag. Not built |
| Vote with the received position alone | It can lie within a record, and the lagging standby would win whenever it has one more packet |
| **That vote, a fetch by the other standby, and a WAL receiver in the agent** | Removes all three waits |

The received position is final only if no receiver can start, but the startup process may not have reloaded `primary_conninfo`.
So a detached standby has an empty password file, and the agent terminates its receiver. The test stops the startup process with SIGSTOP.

The agent's WAL is unknown to `pg_last_wal_receive_lsn()`. So "replayed up to the received position" no longer ends a replay: every vote uses the pause of [failover.md](failover.md).
A scan's own pause or resume cannot forge that proof, because any confirmed pause after an observed sleep shows that the sleep has ended.

Only a standby that has caught up under this agent votes early. After a restart nothing says where its `pg_wal` ends, or that it has no gap.

## Measured

One run, PostgreSQL 18 on tmpfs, load average above 150: one standby's replay was paused for 30 s (2.4 GB), and the primary's host then went silent.
The first quorum commit came after 1.59 s, of which 1.37 s was detection.
The former primary returned after 120 s and 9.9 GB of WAL. It had not diverged, took no base backup, and was ready after 32 s.

## Switchover

| Option for a slow shutdown checkpoint | Verdict |
|---|---|
| Wait for it | Writes pause for as long as it takes |
| Elect meanwhile | Its record diverges, and it removes the WAL that `pg_rewind` then needs. Not built |
| **Kill after 0.4 s, and repeat the preceding checkpoint while that gets shorter** | A killed primary has written no such record. It replays the WAL since that checkpoint, and its slot on the new primary keeps the rest |

Before the repetition, a switchover under the load above took 0.66 s and needed no rewind. The gain of the repetition is not measured.
