# Follower rows in unique checks

**Problem.** A shard that owns some ranges and follows others checks a unique index against both. If the index lacks the new key, a row that its owner has
already deleted can cause a violation, or make `ON CONFLICT DO NOTHING` drop an acknowledged insert.

| Option | Verdict |
|---|---|
| The router retries after a violation | It never sees a skip, and an error has already aborted an explicit transaction. |
| A trigger raises a retryable error | A real duplicate would be retried forever. |
| Barriers through all streams at all times | Sources times destinations messages, for a rare event. |
| A trigger waits until the agent has passed a barrier | Chosen. It works in transactions and without a router. |

The trigger and the agent talk through two sequences, the only shared state that changes inside a transaction. The agent polls every 50 ms.

**Cost.** One more index probe for each insert during a move, in tables that have such an index: 19 to 21 µs for each row instead of 12
(20,000 narrow rows in one statement, PostgreSQL 18, a shared machine). Updates pay only if they assign an indexed column.
Exempting indexes on sequence values would save this, but deleting a row and inserting it under another key with the same id is exactly how an application moves it.

**The trigger was not enough.** Its probe does not see a row that the applier has inserted but not committed, nor one that is newer than a `REPEATABLE READ` snapshot.
The answer is wrong if that row's owner has already deleted it too. The first guess was that this window is microseconds; it is the applier's whole transaction,
and a history check hit it once in 62,000 operations, during a resynchronization. Repeating a violation once made it rarer, and did nothing for a skip.

| Option | Verdict |
|---|---|
| An advisory lock on the unique value, shared by the writer and exclusive for the applier | A lock per row exhausts the lock table, and buckets let any long transaction stall the applier. |
| A second probe after the index insertion | A skipped row fires no `AFTER` row trigger, and the follower row may be gone again by then. |
| The router waits for a barrier before an attempt whose conflict would count | Chosen. After a barrier that follows the request's arrival, every follower row existed at some time during the request, whenever the applier commits it. |

A violation can be undone, so such a write runs without the barrier first; in a transaction it gets a savepoint for that. A skip and a deferred violation cannot, so those statements
always wait while the shard has both owned and follower ranges. That costs them a barrier and the agent's poll, which shortens to 2 ms while writers wait.
For statements inside other triggers the window remained at first. The router now follows the triggers, rules and cascades of the written table to the tables that they write,
and waits first if that code has `ON CONFLICT`, an exception handler or dynamic SQL. Adding the new key to the index avoids all of this.

## Two needless failures of the wait

The differential test met both as SQLSTATE 40001 where PostgreSQL succeeds, in about one run of seven on an overloaded machine.

- **A cycle with verification.** Its snapshots wait for every open writing transaction while it holds the streams, and such a transaction may be waiting for those streams.
  A barrier now ends the hold after 0.5 s, and the verification repeats. A fixed time could starve verification where every hold is slow, so the time doubles with each interruption.
- **Any `xmax` counted as a missed cut.** A row lock leaves one too, and before the phase `streaming` nobody confirms tickets. The function now tries to lock the row in a subtransaction, which tells the two apart.
