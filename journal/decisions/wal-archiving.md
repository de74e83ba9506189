# WAL archiving

## Problem

All managed shards share `postgres.settings`. With `test ! -f /mnt/wal/%f && cp %p /mnt/wal/%f`, two of three shards archived nothing:
every shard began on timeline 1 with the same segment. The shards of one host also had their template's system identifier.

## Distinct file names

| Option | Decision |
|---|---|
| Only give the command the shard's name | The ordinary command would still fail, or without `test` overwrite another shard's WAL. Kept as `$PGREKEY_SHARD`, for tools with one repository for each server |
| Start each shard at its own LSN | The first guess. Every shard's first failover would still write `00000002.history` |
| **Start each shard on its own timeline** | Chosen. The first four digits of every file name identify the shard |

That leaves 65,535 elections for each shard, and the names repeat after 32 layouts. A timeline above 1 needs a history file even without a parent, because standbys request it.

## Failovers

With `archive_mode = on`, a standby marks every segment as archived. Those that the primary had not archived are lost with it.

| Option | Decision |
|---|---|
| `archive_mode = always` | Two of three replicas fail for ever on `test ! -f` |
| Queue all of `pg_wal` at the promotion | The archiver stops for ever at the first segment that is already archived |
| **Queue the segments from the primary's last known position, and ignore the refusal of a duplicate** | Chosen |

The archiver takes history files first, and the new timeline's cannot be a duplicate. So it reaches the inherited segments only while the archive works.
The first version therefore ignored every failure of those segments. That was wrong: after an outage there can be thousands, and one failed upload left a permanent gap.
Now only status 1 without a message is ignored, which is how `test ! -f` refuses. Ending the tolerance at the first success was rejected, because a partitioned primary can still archive.
A slot on each standby retains them through an outage, up to `max_slot_wal_keep_size`.

An abandoned promotion skips a timeline. A recovery's search for the latest timeline stops at the first missing history file, without an error, so the empty placeholders are archived too.

## The restore

`postgres --single` would recover a backup in one command, but on version 18 it fails with "sinval slot for backend 0 is already in use".
The recovery creates a timeline that the group does not know, so an election now numbers the next one after its winner's.

pgBackRest 2.45 was tried once on version 15, with `--stanza=$PGREKEY_SHARD --pg1-path=$PWD archive-push %p`.
`check` passed on two shards. A backup of the second, whose first timeline is 65,537, was restored across a failover and a `pg_rewind` with exactly the acknowledged rows.

## Left as it is

- A command that reports an identical duplicate as an error stops the archiver, as after a crash of PostgreSQL.
- A primary that is killed during `cp` leaves a truncated file, which `test ! -f` never replaces. The manual's command renames the file for that reason.

## Silent failures and other settings

A command that exited with status 1 and no message in an outage left a gap (`silent-archive-failure-leaves-gap`).

| Option | Decision |
|---|---|
| Require success for a duplicate | The manual's own command would stop the archiver after each failover |
| Recognize `test ! -f` and check that path | Misses scripts and remote archives, which the manual permitted |
| **Store the same content under a new name, then repeat the file** | Chosen. It costs one `.probe` file for each duplicate. An outage can end before the probe and start again right after it, so agents [repeat the file for an hour](../bugs/intermittent-archive-outage-lost-segment.md) |

A setting from `ALTER SYSTEM` is reset if the configuration has a command. Resetting it otherwise would end a working backup, so the agent then adopts the command.
`archive_library` is refused in the configuration, because no agent can call it for an orphaned segment. One from `ALTER SYSTEM` without a configured command gets only the standbys' retention.
