# Stalls of the data path

**Problem.** Scripts with ordinary schemas stopped a copy or an `abort` for good, and the status usually had no reason. No row was lost in any of them.

## Rows that the other layout refused

| Cause | Options | Choice |
|---|---|---|
| An index entry fits with only one of pglz and lz4 | Comparing the setting refuses running moves, and misses a session's own `SET` and rows from before a change of the setting. Switching the method for a whole transaction fails if two of its rows need different ones. | The new shards get the source's method. A row that still fails with 54000 is parked, and returns with each method in turn. A failed index build first parks the rows with over 1 kB in the columns that it names. |
| An old update is applied to a newer copy, and an expression fails on the mixture | Fetching every incomplete row would load the sources. | The screening that followed migrations now always applies. It costs nothing until a transaction fails. |
| The idle timeout of 1 s covered the transfer of a 200 MB parameter | A timeout that grows with the size needs the bandwidth. | A `Flush` message precedes a batch of over 256 kB, and stops the server's timer. |
| `record_send` of a row of over 1 GB | A size test would depend on each layout's compression. | Texts, and every large value after the first, are hashed separately. |
| A row filter outside the replica identity | No session can delete from such a table. | Refused. |
| A stored value that is not valid input | No other shard can store it. | The plan parses all values instead of 1,000. That scan is cheaper than a copy that stops. |

Still limited: `COPY` and pgoutput send a row as one message of at most 1 GB. A row whose indexed columns each need another method stays parked, and the status names it.

## Timeouts

Failures expired for each standby after 15 s, so four slow standbys were never all excluded. They now expire together, and the retention doubles while the standbys keep failing.
A count for each scan would have made every short read by key pay for all standbys again. A timeout excludes its standby at once.

The deadline of 14 s for a read of a standby now restarts with each row, and a slow block is divided into items by the same statement timeout as a chunk, also in a verification.
A long snapshot does not need replay, so it waits at most 4 s for it, and not again until replay has advanced.

## Five mismatches that were found by reading

| Mismatch | Resolution | Test |
|---|---|---|
| A keyless snapshot had no bound | Closed after 1 billion transactions or the failsafe age. The plan checks the copy at the minimum rate. | A script and a unit test |
| `age()` is signed | Compared unsigned, which is right up to 2^32 transactions. The frozen rows that appear recent are the share age / 2^32 of the table: for under 4 billion rows, fewer than the inbox has changes. | None |
| A copied slot lacks `failover` | The reader sets it on attached shards. | None |
| `enable_tidscan` can be off | Bulk reads and appliers set it. | None |
| A recheck had no bound in bytes | After a timeout its rows are divided into 16 parts. | None |

## The reason in the status

Three things hid the cause: the leader's "waiting for the stream" replaced the agents' errors, retry loops returned nothing, and an error expired after 5 s although its next attempt took longer.
Returning errors from those loops would restart a whole reader or applier for one absent destination. Instead each loop records its last error in a registry that the context carries.
The status appends the most specific error to the leader's, and a remedy by SQLSTATE.
