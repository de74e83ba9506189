# Partial moves

After a re-key, one full shard or one large tenant cost another copy of everything. A move had to take all ranges, and about 430 lines read the two layouts.

## The model

| Option | Result |
|---|---|
| The target is a complete layout that shares shards with the current one | Designed, not built. Every use of "a shard has one layout" breaks: 105 lines list the shards of a layout, and several would write twice |
| **The target has only the new shards, and gives no shard to a range that stays** | Built. The layouts stay disjoint, so a partial move is an ordinary one in which some ranges are never cut. The complete layout exists only from `retiring` on |

Each range has one old shard, so a cut involves one source and its new shards. Gradual cuts, rollback and the filter for follower rows needed no change.
A source that keeps serving is the state between two cuts, made to last until its rows are deleted. That is why a schema that needs a single cut cannot have one.

A wrong first idea was that every old shard owns every unmoved range, as in a re-key. A replaced shard would then own ranges without rows after the last cut,
and a stale router could read reference tables from it after its retirement.

Unaffected shards get the rows of the range fence, but the triggers of a whole shard. So routers assert ranges on every shard, and have no case for them,
except that a unique violation there is never due to a follower row. Their tables are still locked briefly at the start and the end.
Without the second lock, a transaction could outlive the move, and its router could miss the transfer of lookup entries in the next one.

## Lookup entries

Entries have range indexes, and their shard depended on the shard count. `LookupPlacement` freezes both, and an entry selects every shard that overlaps its range.

| Moving a replaced shard's entries | Result |
|---|---|
| Stream them in both directions, and transfer them in a cut | Not built: a second data path, and the cut would hold other shards' writes |
| Routers store entries on both shards for the whole move | Not built: the loss of a new shard would stop writes on old ones |
| **Routers store them on both only during `retire`, and the leader copies the rest** | Built. Entries are only inserted, so one copy suffices once the old shard refuses older routers |

## The other silent hazards

| Hazard | Remedy |
|---|---|
| A commit tag has a shard's number, which was its layout and position | The number comes from the name |
| Timelines repeat after 32 layouts, and shards now live that long | New names omit the indexes of existing shards with equal timelines. No agent or stored group changes |
| `retiring` removes the filter | `purging` precedes it. A source removes the moved ranges from its fence only after the deletion, so until then it refuses a statement without a filter |

A model that did not write the code found that this removal first kept the shard's epoch. A router that had been paused since `preparing` could then assert the whole
source, and find no row of a moved tenant. The removal now raises the epoch.
