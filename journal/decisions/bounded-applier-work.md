# Bounding the applier's work

**Problem.** Several steps grew with the data while they held what every stream needs. A recopy's `DELETE` stopped the other sources until they lost their slots,
and a fetch that timed out restarted the applier and discarded its rows. The options below were compared by reasoning; only the chosen ones were built.

| Step | Rejected | Chosen |
|---|---|---|
| A recopy's deletion | Loading at once, and telling old rows by `xmin`: parking changes it, and frozen rows wrap around. A pass for each source: 256 scans of an old shard. | One cyclic scan, which a source joins anywhere and leaves a cycle later. Its changes go to the inbox meanwhile, and its rows wait. |
| Missing rows | Rolling back, fetching and repeating applies each batch twice. Probing first costs a lookup for each update. A cache of fetched rows is unbounded, and lost in a restart. | Commit the other rows without the source's progress, and then each reply. Changes to tables with a key can be repeated. |
| A failed foreign key | Parking the violating rows would validate a key that `--assume-colocated` wrongly vouched for. A delay alone notices the repair late. | Watch one violating row. Validate when it is gone, or after a delay that quadruples: 6 times in a day for a scan of a minute. |
| Parked rows | An exact list of their ranges needs a scan in each transaction. | A transaction retries its own rows and 1,024 others. A range is reported until a whole pass has found no row of it. |
| Index builds | Deriving each statement's locks from the dump. | Three further sessions try the later statements with a short lock timeout. After any other error the builds are serial. |
| Lookup entries of the copy | Queueing them in chunks writes each entry twice, and deletes it once. | The agent scans chunks, and sends the entries to the index shards. |

The deletion has three races. The applier must not unpark a stale row into a scanned block. A table's length must be read again when a source joins.
And a standby can show that a writer has parked a row before the primary shows it in the parked table, so the scan of the parked tables waits for their writers.

A test confirms that a unique index is built once although updates move rows during the copy.
It is still built twice if a value is on two sources at their starts: a real duplicate, or a row that moved in between.
