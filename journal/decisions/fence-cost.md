# The fence's CPU cost for a narrow write

**Problem.** At commit 39e164a a narrow UPDATE took 2.5 times its direct backend CPU behind a router, and 3.5 times during a move (pgbench, shared cores).
The targets are 1.5 and 2.

**Method.** `bench fence` on PostgreSQL 18, tmpfs, one replica, an otherwise idle virtual machine with 32 cores. Commit 52e2011 has a switch for each row.
A cell is routed over direct backend CPU, in each of three runs. Three clusters ran at once with 4 clients, and one with 32.

| 4 clients | UPDATE | INSERT | UPDATE in a move | INSERT in a move |
|---|---|---|---|---|
| Before | 1.98, 2.00, 1.92 | 2.05, 2.09, 2.07 | 2.38, 2.37, 2.32 | 2.39, 2.34, 2.30 |
| Only change 1 | 1.90, 1.88, 1.85 | 1.99, 1.99, 1.93 | 2.32, 2.37, 2.29 | 2.24, 2.20, 2.22 |
| Only change 2 | 1.70, 1.70, 1.65 | 1.77, 1.80, 1.74 | 2.07, 2.19, 2.08 | 1.99, 2.07, 1.97 |
| Only change 3 | 2.01, 1.99, 1.96 | 2.06, 2.14, 2.07 | 2.27, 2.30, 2.25 | 2.20, 2.19, 2.14 |
| **All three** | 1.55, 1.53, 1.51 | 1.56, 1.62, 1.55 | 1.94, 1.90, 1.86 | 1.81, 1.80, 1.79 |
| Roofline: no assertion, check or row trigger | 1.06, 1.08, 1.06 | 1.12, 1.10, 1.05 | 1.22, 1.23, 1.24 | 1.15, 1.13, 1.08 |
| **32 clients** | | | | |
| Before | 1.91, 1.94, 1.93 | 2.02, 1.99, 2.00 | 2.43, 2.41, 2.44 | 2.33, 2.36, 2.41 |
| **All three** | 1.52, 1.51, 1.49 | 1.54, 1.52, 1.51 | 1.86, 1.95, 1.88 | 1.79, 1.76, 1.81 |
| Roofline | 1.00, 1.01, 1.02 | 0.98, 0.98, 1.00 | 1.13, 1.15, 1.13 | 1.01, 1.05, 0.97 |

A direct UPDATE took 130 to 166 µs. A DELETE went from 2.0–2.1 to 1.39–1.44, and in a move from 2.4 to 1.80–1.87.
Point reads are unchanged: 1.8 to 2.0 with 4 clients, and 0.8 with 32, where the router batches them.

So the target during a move is met, and the other is missed by up to 0.05 for UPDATE and 0.12 for INSERT.
**The ratio depends on the machine.** At a load average of 140 to 280, a direct UPDATE took about 55 µs. There the ratio was 3.2 to 3.8 at 39e164a and is 2.3 to 2.7 now
(in a move 3.7 to 4.2, and 3.1 to 4.3), while the roofline alone was 1.2 to 2.1.

## The changes, and why each promise holds

1. **The assertion is one scan, without PL/pgSQL.** The function existed for a snapshot after the advisory lock. The scan instead reads the state row's `xmax` after the lock.
   A freeze sets it before it releases that lock, so a row without an updater is current. Every other case, and every refusal, calls the function as before.
   The row of `shard_state` keeps its creator's lock, so `xmax = xmin` also counts as no updater; a real updater has that ID only exactly 2^32 transactions later.
2. **An autocommit write that has changed a row omits the postmaster check.** Its commit record follows every commit that it saw, and it succeeds only if the standbys have that record.
   A write without a transaction ID still checks in its batch. My first guess was that an ID proves the wait. It does not: an UPDATE that finds its row deleted has an ID but no WAL.
   With an ID and a row count of 0, the router therefore checks in a second round trip. Tables with rules or unlogged rows, and explicit transactions, keep the old check.
   On an attached shard without file access, these writes also no longer wait for a heartbeat.
3. **The row trigger does not lock the asserted range again.** It still computes each row's range, and compares it with a local setting that ends with the lock.
   Routers refuse to set `pgrekey.*` for a client. Outside a move the trigger no longer fires for DELETE, for which it checked nothing.

## The remaining cost, and the designs that lost

These figures are single runs at a load average of about 30, in µs for an UPDATE without a move: direct 85 to 90, routed without a fence 118,
with two empty extra statements 135, with the real ones 156, and with the row trigger 193. The user-space profile is flat:
hash and catalog cache lookups lead with 5% and 3%, followed by allocation and expression setup. The cost is the start of two more executors and one PL/pgSQL call.

| Design | Result |
|---|---|
| The assertion and the final check as two rows of one portal (built, 52e2011) | 201 against 193 µs; in a move 270 against 271. No gain |
| A separate UPDATE trigger with `WHEN` (built, 52e2011) | 186 against 193 µs, within the noise. It also makes `ALTER COLUMN TYPE` fail for the columns that it names |
| `UPDATE OF` the key columns | Not built: it misses a key that a BEFORE trigger changes |
| A logical message that forces the commit to wait | Not built: every logical consumer would get one message for each write |

Explicit transactions, and tables with a lookup index or a generated key, were not measured.

## Statements without stored code

**Problem.** Later checks had made an update in a move cost 2.5 times its direct CPU again. In its profile, the row trigger had 13% and two `WHEN` clauses 5%. A pipeline took a round trip for each statement.

**Method.** `bench fence --clients 4 --rounds 5 --statements 300` on an idle machine with 32 cores, in three alternating runs. Its tables now also have a serial key without the new shard key, and a timestamp.
A cell is routed over direct backend CPU. The transaction and the pipeline have a read, an update and an insert.

| In a move | Before | After | Target | Outside a move |
|---|---|---|---|---|
| Update, with only the column lists | 2.51, 2.48, 2.51 | 2.17, 2.38, 2.24 | | 1.70 to 1.68 |
| Update, also without the row trigger | | **2.05, 1.99, 1.98** | 2 | 1.60 |
| Transaction | 2.56, 2.45, 2.46 | 2.37, 2.37, 2.35 | | 1.92 to 1.88 |
| Pipeline | 5.79, 5.85, 5.45 | **3.05, 3.06, 3.16** | 2.5 | 4.49 to 2.18 |
| Point read with literals | 2.33, 2.30, 2.34 | **1.23, 1.21, 1.20** | | 1.89 to 1.17 |
| Prepared point read, unchanged | 1.99, 2.05, 2.01 | 2.11, 2.09, 2.09 | 1.5 | 2.09 to 1.95 |
| Insert, which now pays for a `WHEN` clause | 2.71, 2.68, 2.82 | 2.83, 2.84, 2.69 | | 1.80 to 1.86 |

The read and the pipeline miss their targets. On a machine with a load of 190, one run gave 3.4 for the update, 2.8 for the read and 4.7 for the pipeline.

1. **Column lists.** Two triggers fire only for updates of their columns. One keeps firing always if the application has a `BEFORE UPDATE` trigger.
2. **No row trigger** for an autocommit update that runs no stored code and changes no key or unique value, because its assertion has locked all that it can match. A setting disables the trigger.
   A direct client could set that too, as it could already skip a range's lock; the fence guards against mistakes, not against the tables' own writers.
   In a transaction, a savepoint could restore the setting unnoticed. A model that did not write this found that a row which changes its partition needs the trigger.
3. **A transaction** sends 3 statements fewer: no `BEGIN READ ONLY` and `COMMIT` around a read without stored code, and one statement for the commit's guard and timeout. Such an update also needs no savepoint.
   The gain is within that of the column lists, and much less than I had guessed: the postmaster check after each write and the round trips remain.
4. **A pipeline** on one shard is one batch. After an error the router repeats it one statement at a time, so no other code had to learn about batches. A canceled one reports the error for its first statement.
5. **Literals** of a point read become parameters. Under a generic plan, an error in a constant expression of the select list is no longer raised if no row matches. Writes keep their literals, because a domain would check a parameter even without a row.

**Not built.** In a prepared read, the postmaster check has 20% of the profile, of which its system calls are half, and the range's row 10%. One `stat` for the postmaster and its log would save about 3%.
A read whose row is older than the standbys' position would need no such check, but routers do not know that position as a transaction ID.
