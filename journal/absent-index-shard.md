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

## Open

The first rollback cut after a complete cutover still needs every new shard, because only an index shard can refuse a router that misses that rollback.
