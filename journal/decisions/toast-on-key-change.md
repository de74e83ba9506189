# Moving a row whose large values are not in the log

**Problem.** Logical decoding omits unchanged out-of-line values. If an update changes `account_id`, the row goes to another destination, which must insert it whole.

| Option | Outcome |
|---|---|
| `REPLICA IDENTITY FULL` | Exact, but up to 15 times the WAL for every update of a wide row, and 7% to 24% of the source's throughput (measured before the project began). |
| Fetch the value from the source when applying | The fetched value is newer than the stream's position, so a verification pinned in between reports a false mismatch. The row may also have moved on again. It needs a quorum wait per fetch. |
| Emit the row as a logical message from the AFTER trigger | Exact, but the messages follow all of the statement's changes and must be matched to them. |
| Make the update rewrite the values | Chosen. |

A BEFORE UPDATE trigger with `WHEN (identity changed)` returns `ROW(NEW.*)`. A composite datum cannot contain external TOAST pointers, so PostgreSQL inlines the values,
stores them again, and logs them. It is exact, needs no protocol, and costs the rewrite only for the rare update of a key. It works on 15 and 18, with dropped and generated columns.
The price is that any BEFORE UPDATE trigger makes PostgreSQL lock the row before it evaluates `WHEN`: one more small WAL record per update, during a move only.

Fetching still exists, for one case: a resumed copy can miss a row that moved to an already copied block. That ends before any verification can start.
