# An absent index shard

## Problem

Every new shard stores a part of the lookup indexes from the start of a move. A cut flushed its followers' queues to all of them, without a timeout.
So one suspended shard that owned nothing stopped every cut, and a write of a new value to a moved range failed after 10 s.

## Options

| Option | Verdict |
|---|---|
| Use the new layout's index only after the last cut | No state, but for a whole gradual cutover each read by the old key runs on every new owner. Not built. |
| Trust only the index shards that own a range | No state, but at 50% half of the lookups fan out to half of the shards, and a first cut needs the queues of all owners. Not built. |
| Skip the shard in cuts only | More ranges would move to a layout in which the writes of new values fail. Not built. |
| **Record the outage in the map** | Chosen. Only the absent shard's values fan out, and only while it is absent. |

## Why no lookup misses a row

While a shard has an outage, routers do not read it, and each entry that it lacks is in the queue of the row's shard.

- **Skipped.** A cut records the outage before its decision, so a router that knows the moved ranges knows the outage.
- **Queued.** A router may queue an entry only after every owner has raised its epoch. A router with an older map could read the returned index shard, but its statement is then refused.
  This stage is only for a shard that owns no range, because the absent shard cannot raise its own epoch.
- **Recovering** begins between two cuts. The owners raise their epochs again, under a lock that the routers' queueing takes in shared mode, so the flush that follows finds every entry.
- `retire` waits for the end of all outages. A restored map assumes one for every shard, because outages are not copied to the shards.

At most a quarter of the shards is skipped at once. Under overload, more fan-outs would add load.

## Cost

A lookup and a new entry each read a map that is normally empty. No statement is added to a read or a write; the CPU cost was not measured.
During a partial cutover the leader pings each new shard without a range about once a second.

## Wrong guess

The flush was not the only wait. Before the first cut, each step also waited 10 s for the absent shard's list of logical slots.

## Review

The argument above was checked by a model that did not write it, for stale routers, open snapshots, two leaders, rollbacks and restored maps. It found no missed row, and these faults:

- A recovery that failed, as when an owner was down, was repeated with a new epoch about four times a second. Each attempt wrote the map and the fence of every other owner. It now keeps its epoch.
- A statement that only a lookup keeps on one shard failed with `0A000` during an outage, which one slow commit in a cut can cause. It now fails with `40001`.
- A read of a queue that was repeated after a change of the primary skipped a page. Only the flush at the end of the copy repeated its reads, and the cuts flush again, so no entry was lost.

## Open

The probe of a shard without an outage commits nothing. One that answers but has lost its quorum is skipped by the next cut, and until then the writes of its new values fail.
The same writes fail for as long as an index shard that owns a range is absent.

The first rollback cut after a complete cutover still needs every new shard, because only an index shard can refuse a router that misses that rollback.
