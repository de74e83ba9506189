# The text `now` without a cast

**Problem.** `jsonb_populate_record`, a PL/pgSQL assignment, a view or dynamic SQL converted a text that was `now` only at run time, and each shard stored its own time.
Rewriting casts had covered some forms, and each test found another. [No mechanism covers all](impossibility-proofs.md).

| Option | Verdict |
|---|---|
| Rewrite each further form | Not built, but [tested or proved](#visible-conversions). Assignments need PL/pgSQL's types, and compiled functions cannot be rewritten. |
| Refuse every write on a second shard that can convert a text | Not built. Nearly every trigger can. |
| Declare `now` as a time zone abbreviation, which PostgreSQL looks up first, so that the conversion fails | Not built or tried. It needs a file in each server's installation or, from version 18, another `TimeZone`. An exception handler or `NULL ON ERROR` would turn the error into a wrong value. |
| Search the text of each written row for the shard's time | Not built. It would cover arrays and JSON, but reads every TOAST value of the row. |
| Replace the shard's time in the row | Not built. A `BEFORE UPDATE` trigger on every table changes its row locks, and code that has already used the value keeps the old one. |
| A cast from `text` to each time type, created with `CREATE CAST` | Not built or tried. It needs a superuser, appears in dumps, and misses `jsonb_populate_record`, which calls the input function. |
| The row trigger refuses a new timestamp that equals the shard's start time | Built in 25f4d8f and replaced. |
| **The shard reports such a value, and the router decides** | Built. |

## Why the refusal was replaced

A refusal aborts the statement, so the router had to know beforehand which shard may store its own time. The first version adopted the time of the first shard whose write could convert a text.
After a delay, `now()` was then the time of that write instead of `BEGIN`, and `CHECK (run_at >= now())` on a second shard was refused (`write-with-a-call-decides-the-time`).
The second version repeated such a write under a savepoint, at up to three pipelined statements for each write, and still had to adopt the time where a write cannot be repeated.

## The report

A write that can convert a text enables the report, unless its shard already has the transaction's time. Such a write has stored code, a call with arguments or a cast of a computed value.
The row trigger then searches the text of the columns that can contain a time with microseconds for the shard's start time, so arrays, ranges, composite values and domains need no cases.
The first match sends a notice and disables the report. The triggers of reference tables do the same, and the functions that format the values of an evaluated insert send the notice for each match.

The router adopts a reported time if the transaction has none, and else fails the statement. So only a value that was really stored decides the time, and nothing is repeated.
A report during the commit would come too late. A shard with deferred writes and without the transaction's time therefore gets one statement before the commit, after which the trigger raises an error instead.

**False matches.** Another clock can equal the shard's to the microsecond. The router ignores a report of a time that is in the statement, in its parameters, or is the shared time of the transaction or the statement.
A value that the statement computes from other inputs can still match, and is then refused. Columns with less precision are not searched: a client's own timestamp, or `clock_timestamp()`, often rounds to the same value as the shard's time.
The stored row cannot tell those histories apart, so only a test of the conversion's operand could cover such a column.

**The report misses** values that are only returned, compared, rounded, computed with or stored as text. It remains for compiled functions and dynamic SQL.

## Visible conversions

| Option | Verdict |
|---|---|
| Replace `now` in the operand by the transaction's time | Not built beyond scalar casts. A document's members would need the types of their fields, at any depth. |
| Test the operand in every text of the statement, and report | Not built. Each path that sends the client's own text, such as a batch of point reads, would have to read the notice. |
| **Test the operand in the text that shares the time, and raise** | Built for statements. That text already exists on every path, and a statement alone on one shard keeps its own. |
| Stored wrappers around every operand in stored code | Not built. A wrapper must be removable by one regular expression and keep the operand's type, which differs between the tables of one trigger. |
| Refuse all stored code with an assignment to a time | Not built. Every `updated_at` trigger has one. |
| **Prove that the target has no time or the source is no text** | Built for stored code. Unproved code is treated like code that lacks its wrapper. |

If the failed statement has itself given the transaction the router's time, it is repeated with the shard's. So a fan-out that calls `now()` and converts it in the rows of one shard works again.
The proof accepts an `IMMUTABLE` function, because indexes on a parsed timestamp need one and `now` breaks that declaration on one server too. A conversion to `date` gets the check of the date.
A converted setting is tested before the statement, because policies and test clocks commonly read one.

**The price.** On several shards, unproved stored code is refused for ordinary values too, which worked before. That includes a cast of a text column in a policy or in a view that cannot be expanded.
A statement is refused if any string of a converted document is `now`, also that of a text field. Reading the definitions now parses each trigger's function, and a function, view or policy is parsed at its first use. No cost was measured.

## Cost

| Write | Refusal | Report |
|---|---|---|
| A single statement on one shard, or one that cannot convert a text | Nothing | Nothing |
| Each write that can, on a shard without the transaction's time | One statement | One `set_config` inside the shard's first write assertion. If the shard already has the lock, one statement, once |
| Each such write before the transaction has a time | Nothing within 10 ms of `BEGIN`, and else up to three statements | As in the previous row |
| The commit of a shard with deferred writes and without the transaction's time | Nothing | One statement |
| Such a write as the last statement of an implicit transaction that has read the time | Not checked | One round trip for a separate commit |

Every written row of a table with a time column evaluates one `current_setting`, as before (about 0.5 µs). With the report enabled, an updated row with two timestamps and an enum took 3.96 instead of 2.66 µs
(best of 60 updates of 200 rows inside one server, on a shared machine at a load of 130). Unlike before, the first shard of a transaction also pays that until it has the transaction's time.
The CPU time of whole statements through a router was not measured. Reads are unchanged.
