# Ascending sequence values in an INSERT on several shards

## Problem

Each shard drew the values of its own rows, so they did not ascend in the order of the rows, and [SQLAlchemy swapped keys](../bugs/batch-insert-generates-keys-out-of-order.md).
Values must also keep ascending for rows with the same keys, and should not grow much faster than the rows.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Refuse the statement | It is ordinary use |
| One `INSERT` for each run of rows on one shard | A round trip for each row, and statement triggers fire several times |
| Each row draws from its own shard's class, in a window of values | A concurrent insert takes the window |
| Draw all values on one shard | That shard can be behind the rows' shards. Each row also uses a whole stride, so `integer` ends after 8 million rows on 256 shards |
| **Draw a part on each shard, and supply the lowest values above every shard's first one** | Chosen. If too few remain, a second round advances the shards to one position, and a third draws all values on each |

The write first advances its shards past the values. They count as supplied, for the reason in [evaluated-writes.md](evaluated-writes.md), so an index without the shard key needs the search of every shard.

## Which statements

Only an `INSERT` with `ORDER BY` pays. For any other, and for `COPY`, the order would make each load need every shard, and would add the refusals of an evaluation: rules, `currval`, and a role without `INSERT` on the column.

The first version also ordered every batch with `RETURNING`. An independent tester (a model) found three regressions of such plain batches, so that was removed:

- Where attached shards have overlapping sequences, a value that one shard had drawn was stored on another, which issued it too: 60 of 800 statements failed, or 110 rows repeated a key. The sorted form is now refused there.
- Advancing a sequence with a `CACHE`, or by over 5 million calls, runs `ALTER SEQUENCE` in the client's transaction, so two of them deadlocked. The sorted form still can; that is a known issue.
- The search for the supplied keys waits for every running insert, so a batch got `40001` beside an upsert that waited for its own transaction. The sorted form still does. It is kept, because it returned wrong keys before.

The others keep the documented order of rows with the same keys only. A default that computes with `nextval`, such as a formatted number, is not ordered either.

Omitting the search would need a mark on the drawing shard that outlives its statement, for which every supplier of a key would wait. That was not built.

## Cost

`BenchmarkRun_SortedInsert`: one client, 2 shards without standbys. Single-row inserts, and those whose rows have one shard, run the same statements as before.
