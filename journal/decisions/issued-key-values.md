# Values that a sequence could still issue

A default insert searches no other shard, so [generated-keys.md](generated-keys.md) relies on no sequence issuing a supplied value. It could in these cases.
A table of supplied values would cover them all, but costs each default insert a lookup, and an uncommitted entry is invisible. It was not built.

| Case | Chosen | Rejected |
|---|---|---|
| Drawn, but not yet indexed | The shard whose class has the value waits for the running statements that hold the sequence's lock. | Waiting for their transactions, which can be idle. |
| In a session's `CACHE` | The first search sets `CACHE 1`. | An `ALTER SEQUENCE` for each value, which blocks `nextval`. |
| In the last sixteenth of the type | The row trigger refuses an unchecked value there, and the router repeats the statement with a search. | Lowering `MAXVALUE`, which ends the sequence early. |
| In the last sixteenth of a declared `MAXVALUE` or of a shard's interval | `0A000` | Skipping it, after which the defaults would soon fail. |
| Stored before any router checked it | `attach` and the first cut advance the sequences past the stored values. | Doing that when the fence is installed: routers with the earlier map still write then. |
| The position is not replicated | The shard whose class has the value always commits a message. | A commit on every shard. |
| A trigger assigns it | A trigger counts as supplying the key unless it visibly returns `NEW` with the key unchanged. | Comparing with `currval`, which fails for several rows. |

`BenchmarkRun_GeneratedKey/supplied_ascending` took 3.2 to 3.8 ms before and 3.4 to 4.1 ms after, in two runs at a load average of 48 on 32 cores.

**Wrong guess:** that `nextval` always advances a sequence. `consume_sequence` used up its own session's cache instead, so a follower could stay behind its owner.

## Guesses that became errors

The fourth attempt of a statement that skipped a row without a visible conflict used to stand ([parking-follower-rows.md](parking-follower-rows.md)). It now fails with `40001`.
Between the first and the last cut, so does a statement whose exception handler drops a row for another reason.
