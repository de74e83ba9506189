# What a statement asserts, and where the fence keeps its state

**Problem.** Three kinds of statement need a fence: those with the full new key (one range), those without (a set of up to 16,384 ranges),
and all statements while no move runs (they must stop a router that slept through a whole move). The prototype had only the first.

**Options for the state.**

| Option | Outcome |
|---|---|
| One row per range only | A set assertion scans up to 16,384 rows per statement. Rejected without measuring: even 0.1 µs per row is 50 times a point read. |
| One row per shard only, with bitmaps and one epoch | One lookup for everything, but the epoch rises at every cut. A router that lags by a millisecond would be refused for unrelated ranges in the middle of a transaction, which is a client error. The `xmax` check would also fail every REPEATABLE READ writer at every cut. |
| Both, changed in one transaction | Chosen. Point assertions read the range row; set and whole-shard assertions read the summary row. |

**Epoch check.** The first design had the router name the exact epoch of each range's last change of owner, which needs an epoch per range in the map.
`owner_epoch <= router_epoch` is equivalent: if the router believes that the range is here and the shard became its owner no later than the router's map,
there was no change of owner that the router missed. The map then needs one bit per range. A thaw keeps the epoch, so an aborted cut invalidates nobody.

**Versions across moves.** A new move's ranges start at version `4 * epoch + 3`, not 0. With 0, a freeze delayed from the previous move would be accepted.

**Whole-shard writers.** The row trigger locks the ranges of written rows, but `SELECT ... FOR UPDATE` fires no trigger. A transaction that locked a row
under a pre-move map could have seen its range cut and then updated the row on the new shard without the lock: a lost update.
So a whole-shard assertion takes one more advisory lock, which every freeze also takes, and a locking read of a set of ranges locks each row's range in its filter.
Making every set write take the whole-shard lock would be simpler, but an application that knows only the old key would then pause entirely at every cut.

**`find_range` takes the layout id.** A long scan can outlive its move and meet the next move's function. With the id it gets a refusal, and not another move's bounds.
One function per layout would do the same, but would either stay in the schema after an abort or fail as "function does not exist", which a router cannot tell from a real error.
