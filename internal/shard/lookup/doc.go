// Package lookup maintains the lookup indexes of a layout, which let a statement
// without the shard key run on only the shards that have its rows.
//
// Invariant: every committed row in a range that the layout owns has an entry that
// is durable on its index shard. Extra entries only add shards to a statement. While an index shard
// has a shardmap.IndexOutage, its entries can be in the queues of the rows' shards instead, and no router reads it.
//
// A row trigger on each shard enforces this for every client. If it has no receipt for a row's entry:
//
//   - In a router's transaction it reports the entry, and the router stores it before the commit.
//   - For an applier, whose rows are not served yet, it queues the entry. A cut flushes the queue before it commits.
//   - Otherwise it raises CodeMissingEntry.
//
// The rows of the backfill get their entries from a scan after the trigger is created, during which no change is applied.
package lookup
