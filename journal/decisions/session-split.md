# Splitting the router's session

`session` had 38 fields and 149 methods in 35 files. It now has 22 fields and 25 methods in 6 files.

| Question | Options | Choice |
|---|---|---|
| Pinned shards in a state without I/O | A second list of shard names; a type parameter | `txn.State[P]`: one list, with connections in the router and names in the simulation |
| Steps call the executor, which calls them | The executor itself; an interface | `stepRunner`, with one method |
| Shards of the executor | An interface; `*participant` | `*participant`. It has 55 methods, so the executor's tests still need servers |

`bench router --shards 2 --seconds 5 --run '^read/router$'`: means of 10 runs, both builds at once, on an overloaded machine (load near 80 on 32 cores).

| CPU per point read | Router | PostgreSQL | Ratio |
|---|---|---|---|
| Before | 47.6 µs | 59.6 µs | 0.798 |
| After | 49.2 µs | 61.3 µs | 0.803 |

The router's figure was higher in 9 of 10 pairs. PostgreSQL's rose almost as much for the same statements, so a cost of 3% is neither shown nor excluded.
`BenchmarkRun` has the same allocations: 15 for a prepared read and 35 for a simple one, with the client's.

## A check that depends on the role

The key search's trial `INSERT` has the definer's role, and PostgreSQL evaluates checks before it waits in the unique index.

| Option | Result |
|---|---|
| Return the violation, as before | Refuses a valid statement |
| Ignore it | Misses an uncommitted duplicate |
| **Wait for the table's present writers** | Misses none. An unrelated long writer, or constantly prepared ones, can cause `40001` |

## The participant

`participant` had 58 methods, and decided between its reads whether a failed batch may be repeated. Its decisions are now in three types without I/O:
`batch` tracks a reply and classifies its end, `interruptState` selects the transactions that block a cut, and `oidTranslator` rewrites OIDs.
What remains queues steps, reads the connection and takes the request's mutex.
