# Upgrading the stored formats

## Problem

Release 0.1.0 stored SQL functions, triggers, drift records and a map that the next release changes. A move can last days,
so a cluster must open in any phase, and a crash during the conversion must not lose it.

## Options

| Option | Verdict |
|---|---|
| One migration script for each changed object | Two copies of every function, and a forgotten one fails only on upgraded clusters |
| Each agent upgrades its primaries | Routers would have to check every shard's version, and nothing could convert the map afterwards |
| Both releases at once, for a rolling upgrade | Every function would need both behaviors, and old routers would keep their faults |
| **The leader repeats the idempotent definitions, then raises the map's version** | Chosen. One compare-and-set is the commit point. Routers are down meanwhile, and every shard must answer |

## What the first sketch missed

- Every etcd value was to be written at version 2. One new agent, or one audited command, would then have made the whole state unreadable for a running
  0.1.0 cluster. Only the map's header has the new version.
- A 0.1.0 router that keeps running cannot read the new map, and would serve from its last one. The upgrade raises each shard's epoch.
- Recording the drift digests again would have accepted DDL from before the upgrade. The queries of version 1 are kept, and an object that they find changed stays changed.
- A lost new shard would have blocked the upgrade and with it the abort. Shards of an aborted move that own nothing are optional.
