# Rebuilding a large, busy replica

## Problem

A base backup of 3 TB takes hours, and so does the replay of the WAL written meanwhile. Any change of term or restart of the agent discarded it,
so did 10 minutes of replay, and its slot stood still during that replay.

## Options

| Option | Verdict |
|---|---|
| `pg_basebackup` with `--max-rate`, and `pg_receivewal` afterwards | Cannot resume, so a fault every hour prevents a rebuild. Not built |
| Incremental backups | Need version 17 and a complete first backup. Not built |
| `pg_backup_start` and a copy of the files | The backup ends with its session. Used only without `full_page_writes` |
| **Files by `pg_read_binary_file`, WAL by the agent, and a control file edited as `pg_rewind` does** | Resumes from any replica; `physical.Backup` states the three conditions |

Each batch of 2 s records its source's WAL position, and a failover discards the batches after the fork.
The backup starts from the last checkpoint, so it forces none on the primary. Unlike `pg_basebackup`, it does not verify page checksums; the copy does when it reads a page.

With three replicas and one lost, commits need the remaining standby, so the primary is read. One reader that pauses for as long as each read took
needs no configured rate, and slows down with the primary. Its effect on commit latency is [small](../measurements/optimizations-measured-alone.md).

A finished copy is now always durable, and so survives a restart during its replay. If it replaced an empty disk, it first votes as one, because an election may need all three votes.

## Measured

One run, PostgreSQL 18 on tmpfs, load average 100 to 215 from other work, a 5.2 GB shard, `max_slot_wal_keep_size = 1GB`.

| Time | Event |
|---|---|
| 0 to 16 s | A burst of 400 to 700 MB/s of WAL after the seeding exceeded the retention, and the backup began again. The agent and the primary were killed |
| 19 to 181 s | The copy, at 32 MB/s, while the primary wrote 15.7 GB of WAL (97 MB/s) |
| 181 to 252 s | The replay, while it wrote 6.4 GB more (90 MB/s) |

All three replicas then had the same checksum.

A second run had a virtual machine of 8 cores to itself: tmpfs, 2.5 GB, `max_slot_wal_keep_size = 512MB`, and 24,000 updates/s of 3.3 KB rows through a router.
The wiped standby had caught up after 86 s, in which the primary wrote 14.2 GB of WAL (165 MB/s). The checksums were equal again.
The backup began a second time after 2 s, for a reason that was not captured. During the replay the writers fell up to 5 s behind their schedule.
