# The differential test

**Problem.** The tests of `sqlroute` compare statements with an unsharded database, but on hand-built shards in four fixed states. Nothing compared whole sessions
(transactions, settings, prepared statements, COPY) through the real router while real cuts, streams and an abort run.

**Design.** Each statement runs on the router first. If the answer is a refusal, the reference gets a statement that fails, so both sessions stay in the same
transaction state and later statements remain comparable. The accepted refusals are read from the table in `docs/sql.md`, so the contract cannot drift from the test.
To keep "refuse everything" from passing, some statements must be routed, and 60% of all must have equal results. Values that are equal but print differently,
such as `1.0` and `1.00`, are left out, because PostgreSQL may return either.

**Does it find bugs?** Two were planted.

| Bug | Result |
|---|---|
| No filter of follower rows | Found during the first partial cutover |
| Wrong restricted and nullable sides of outer joins | **Missed.** Nearly every `WHERE` clause discarded the rows that an outer join adds, and `ON` had no constants. With both added, it is found before the move starts. |

**Long runs.** 3 shards to 4, one replica each. No run found a difference.

| Commit | PostgreSQL | Seeds | Statements | Equal result | Equal error | Refused |
|---|---|---|---|---|---|---|
| a612bbe: integer, text and UUID keys | 18 | 10 to 17 | 121,713 | 87,260 | 20,868 | 13,585 |
| 7fb5f04: also `char`, `numeric`, `date`, `timestamptz` and `bytea` keys; keyless and partitioned tables | 18 | 20 to 25 | 68,218 | 49,574 | 11,114 | 7,530 |
| 7fb5f04 | 15 | 30 to 35 | 67,936 | 49,210 | 11,239 | 7,487 |

The first used `-differential.statements 12000`, the others 8000. About four fifths of the equal errors are 25P02, in a transaction that had already failed.
108 of the refusals were 40001, for a transaction whose rows a cut separated.

**Not covered.** There is one session, so concurrency and failover are left to the history checker. No unique value is reused under another key, and no table has a trigger.
The wrong answers in [hidden-sql.md](hidden-sql.md) were found by reading, and the generator would not have produced them.
