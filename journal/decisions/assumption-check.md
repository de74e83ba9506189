# Checking --assume-unique and --assume-colocated

## Problem

Both flags were taken on trust. A duplicate was noticed only if both rows reached the same new shard. A foreign key between two keys was noticed only if its validation failed
on a new shard, after the whole copy, and not for two ranges of one shard or a `NOT VALID` constraint.

## What is checked

The list comes from the map, not from the flags: whatever the target cannot enforce must have been assumed. That includes the assumptions of migrations, and of a move that 0.1.0 began.
A unique index that covers the current key, or a current layout of one shard, needs no scan. So the benchmarks of moves, which assume nothing, open no connection and write nothing to the map.
Assumptions about triggers and other code have no rows to compare.

## Unique indexes

| Option | At 12 billion rows (computed, not measured) |
|---|---|
| `keycompare`, which merges sorted keys in Go | Go cannot order collated text, so such a table is sorted in one snapshot. Not resumable. |
| Hashes of all keys, partitioned on the controller's disk | 96 GB, lost with the leader |
| Hashes and keys stored on the new shards | Reads every heap, and writes hundreds of GB to the disks that limit the copy |
| **Pages of each index, compared by hash** | Reads only the index, and holds 2 pages of 32,768 hashes for each shard |

The last needs the order of only the pages' last keys, which one server supplies. A page is released when all shards are beyond it, so equal keys are always held together, and the position is one key.
The hash is PostgreSQL's own for the type, because `1.0` and `1.00`, or two `citext` values, are equal with different texts. Enums hash their OID, which differs between shards, so they use the text.

An exclusion constraint has neither order nor hash, so each key is looked up on all later shards. That costs each row half the shard count in index probes.

## No false alarm

A row that an update moves between shards can be in two pages, and on both primaries while its deletion is prepared. Repeating the read only makes a false alarm less likely.
So both rows are locked with `FOR SHARE`, which waits for a prepared deletion. Only suspects are locked. Without the lock, the test of moving rows reports a violation.

The opposite error remains: a row that is written behind the scan is not seen. So a pass that has found anything is followed by another, `verify` starts one, and so does a cutover unless the last took over a minute.

## Speed

`go test ./internal/schema/assumption -bench .` with 4 shards of a million cached rows, on a machine with a load of 16, without the pauses:

| Constraint | Rows per second |
|---|---|
| unique `bigint` | 1.7 million |
| unique `text` | 1.7 million |
| foreign key | 2.2 million |

The pauses take a third of the time on standbys and three quarters on primaries. More shards, cold indexes and exclusion constraints were not measured.
The pass runs beside the copy, so it delays only a move whose copy is shorter.
