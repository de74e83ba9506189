# A read-only transaction gets one instant of all shards

## Problem

`pg_dump` could export no rows, and a report could not read two tables of several shards consistently. Stock PostgreSQL cannot read at a timestamp, so all shards must have a moment without a commit.

## Options

| Option | Result |
|---|---|
| Compare only the tags of transactions on several shards | Not built. No transaction is partial, but a row that is deleted on one shard and inserted on another can appear twice, and such a dump does not restore |
| A new lock at every commit, which the reader takes exclusively | Not built. Every write would pay for it, and a paused reader would block all of them |
| Read each snapshot twice, as a single statement already does | Safe, but it needs a moment in which no shard commits |
| That, and after a failed attempt a request for the fence's own locks | Chosen. Writers already try those locks and are held by their routers. The request need not be granted, so an open transaction does not delay it, and the shard ends it after at most 250 ms |

The snapshot is a step of the executor without tables. It therefore gets the fence's assertion, the check of the commit tags, the hold of commits and the retries of any fan-out.

Under 8 unthrottled writers on 2 shards, ten snapshots took 0.16 to 0.23 s each with the hold, including the start of `psql`, and 0.14 to 0.48 s without it. That machine was overloaded, so its writers often stalled by themselves; an idle one and more shards were not measured.

## When it is taken

A snapshot cannot be extended to a second shard later. Taking all of them for every read-only block would make a block on one shard depend on every other, and pause their writes. So the first statement decides, and `DEFERRABLE`, which PostgreSQL ignores at this level, asks for all shards in advance.

## pg_dump

Its catalog queries stay on their one connection. `COPY` and cursors run as in an ordinary session, in a second transaction with the settings of the first. Version 18 reads all sequences before any row, so that query takes the snapshot too: a position that preceded it could be below a dumped ID.

## setval

Each shard issues its own residue class, so one value on all shards would repeat IDs. A plain `setval` advances each shard within its class instead. It cannot refuse to go backward, because the rows that `pg_restore` has loaded have already advanced the sequences past the dumped position.
