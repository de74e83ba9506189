# The text `now` without a cast

**Problem.** `jsonb_populate_record`, a PL/pgSQL assignment, a view or dynamic SQL converted a text that was `now` only at run time, and each shard stored its own time.
Rewriting casts had covered some forms, and each test found another. [No mechanism covers all](impossibility-proofs.md).

| Option | Verdict |
|---|---|
| Rewrite each further form | Not built. Assignments need PL/pgSQL's types, and compiled functions cannot be rewritten. |
| Refuse every write on a second shard that can convert a text | Not built. Nearly every trigger can. |
| Declare `now` as a time zone abbreviation, which PostgreSQL looks up first, so that the conversion fails | Not built or tried. It needs a file in each server's installation or, from version 18, another `TimeZone`. An exception handler or `NULL ON ERROR` would turn the error into a wrong value. |
| Search the text of each written row for the shard's time | Not built. It would cover arrays and JSON, but reads every TOAST value of the row. |
| Replace the shard's time in the row | Not built. A `BEFORE UPDATE` trigger on every table changes its row locks, and code that has already used the value keeps the old one. |
| **The row trigger refuses a new timestamp that equals the shard's start time** | Built. |

The trigger exists on every sharded table anyway. It compares only under a setting, which the router sends with a write unless one of these holds:

- The statement has no stored code, no call with arguments and no cast of a computed value, so the router sees every text that it converts.
- The shard has the transaction's time. The first shard of a write that could convert a text is made that shard, so a transaction on one shard sends nothing more, unless it has read the time before.

Adopting that shard's time in every case was wrong. After a delay, `now()` was the time of the write instead of `BEGIN`, and `CHECK (run_at >= now())` on a second shard was refused (`write-with-a-call-decides-the-time`).
So a write that starts 10 ms or more after `BEGIN`, or whose schema has code that needs its shard's time, is checked instead, and is repeated if it has stored the shard's time.
Until the transaction has a time, each such write costs the setting and, on a pinned shard, a savepoint: up to three pipelined statements, and no round trip. Their CPU was not measured.
The shard's time is still adopted where the write cannot be repeated: above `READ COMMITTED`, in `COPY`, with deferred triggers or reads of the transaction ID, and after 32 savepoints.

A fan-out often has rows on one shard. If it is refused before the transaction has a time, it is repeated like any statement that needs its shard's time, and is accepted if only one shard has rows.

**False matches.** A client's clock can equal the shard's to the microsecond. The error has the shard's time, so the router searches the statement and its parameters for it, and repeats the statement without the check.
Where it cannot repeat, the client gets `40001`. Columns with less precision are not compared, because a rounded `now()` would match in up to one of 1,000 transactions.

**Not noticed:** comparisons, computed or rounded values, elements of arrays and ranges, reference tables, a value that the router evaluates before it routes an insert,
a default that computes the text from constants alone, and a table whose timestamp column was renamed without a router.

**Cost.** Reads are unchanged. A written row of a table with a timestamp column evaluates one more `current_setting`: 6.5 instead of 6.0 µs for a one-row transaction inside a server (best of 300 rounds with a model of the trigger; medians 9.6 and 8.9; shared machine at a load of 100).
A write that can convert a text sends one pipelined statement to each shard but the first.
