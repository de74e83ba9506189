# Stored code reads follower rows

Found by an independent tester (a model), with plain use and no fault.

**How it showed.** Between cuts, one transaction deleted an invoice with its lines and inserted them for another tenant. A trigger that sums the lines by `invoice_id` also summed the deleted lines' follower rows, and stored a doubled total.
A cascade reached those rows too, and failed with `0A000`.

**Cause.** Only the client's statement gets the filter of follower rows. Under `--assume-colocated`, code finds rows by another column than the new key, so it matches a follower row whose owner has deleted it or changed that column.

**Fix, for rows with a foreign key.** A write that takes a referenced unique value from a follower row also parks the follower rows that refer to that value. If the owner no longer has the value, the foreign key has forced it to change those rows.
If it has, the existing question to the owner undoes the attempt. The primary key of a row that is parked already counts too, so that the next level of referring rows follows.

**Cost.** Between cuts, such a conflict searches the referring tables, and parks at most 1,024 rows of each before the owner is asked. An insert into such a referenced table has two more index probes. Not measured.

**Not fixed.** Rows without such a foreign key, or with one that was added during the move (`trigger-without-foreign-key-sums-follower-rows`, which was run against this fix).
By reading the code, a lagging stream can also deliver or unpark a referring row after the writer's commit and before its delete. None of these was built:

| Option | Verdict |
|---|---|
| Park each follower row that the transaction has changed on its owner | Every update and delete between cuts would report its row, and it misses earlier transactions that the stream has not delivered. |
| Wait for the streams before such code runs | It misses the transaction's own changes, and a stalled stream would block writers. |
| Refuse such code after a write on another shard | It refuses ordinary transactions on two tenants. |
| Hide follower rows by a policy | Owners, `BYPASSRLS` roles and cascades ignore it. |

**Tests:** `trigger-sums-deleted-follower-rows` and `TestRun_WritesBesideFollowerRows`.

A second tester reproduced the case of a lagging stream, also under plain load. Referrers that arrive after the key is reused are stored under the live parent.

## Late referrers, and queries without a foreign key

**Fix, in the applier.** On a shard that owns ranges, the changes of tables that such a foreign key joins commit in one transaction. Before its commit, the applier parks the follower rows that refer to an owned row
with the key of a parked one, and its sweep leaves them parked. An advisory lock orders this with the writers that park referrers.

**Failed attempt.** That alone fixed the directed script, but the load still stored 22 for 11. Two races remained, by reading: a sweep without changes took no lock, and a writer could delete and reuse the key
while the applier's parked parent was uncommitted. The sweep now locks, and also parks the referrers of a parent that its own transaction has parked. Three loads of 40 s then passed.

**Fix, for a trigger's own queries.** A move finds, in each PL/pgSQL row trigger, the conditions that compare one table's columns with `NEW` or `OLD` and lack the new key. A trigger before it parks the matching follower rows,
whose owner answers the same query. A trigger after it makes the router repeat the statement if another has arrived.

**Cost** (not measured). Between cuts, the applier uses no workers for those tables, and waits for an open transaction that has reused a key. Each such query runs twice more for each row, also in a branch that the trigger does not take.
If it matches live rows of other tenants, the statement is repeated, and a `COPY` fails.

**Not fixed.** Without a foreign key: a join, a variable, a called function (`function-of-trigger-sums-follower-rows`, an expected failure), a statement trigger, the time between a statement and its deferred trigger,
and a row that arrives and leaves between the two triggers. For such code with a foreign key: an abort, during which only real duplicates may stay parked,
and a source transaction that the stream divides.

**Tests:** `trigger-sums-follower-rows-that-arrive-after-reuse`, `trigger-sums-late-follower-rows-of-reused-key`, `trigger-without-foreign-key-sums-follower-rows`, `enclosed-triggers-keep-working-between-cuts`, `TestListTriggerQueries`.
