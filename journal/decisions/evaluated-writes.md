# Writes whose shards depend on values that PostgreSQL computes

## Problem

No customer could be created if the shard key was `customers.id` with a serial or UUID default. Django 5.2's `bulk_create` sends
`INSERT ... SELECT FROM unnest(...)`, and job queues send `UPDATE ... WHERE id IN (SELECT ... LIMIT n FOR UPDATE SKIP LOCKED)`. All three were refused.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Insert on any shard, and move the rows afterwards | Triggers, foreign keys and `ON CONFLICT` would see the wrong shard's rows. A row move takes 12 to 15 ms. |
| Let a shard generate values until one hashes to itself | It skips 255 of 256 sequence values, needs another default, and does nothing for queries. |
| Generate UUIDs and decode arrays in the router, and cache sequence values there | A special case for each default and each ORM. Cached values break the order of ids. |
| **Evaluate the part with a query, and route the write with the result in its place** | It follows a refusal, so no other statement pays for it. The split of `VALUES` and the gather of reads do the rest. |

## Details

| Question | Chosen | Rejected |
|---|---|---|
| The form of source rows | Constants with their source type, so that the assignment casts are PostgreSQL's. A long list is planned by the shapes of its rows. | Parameters, of which a statement has at most 65,535. The session's text output, which `extra_float_digits` makes inexact. |
| The form of locked rows | Binary parameters, so that the subquery stays a top-level query and locks only its `LIMIT`. | Wrapping it in another query. |
| An identity's sequence | A `SECURITY DEFINER` function that requires `INSERT` on the table. | `nextval`, which needs a grant that PostgreSQL does not. |
| Uniqueness of an evaluated id | The search for supplied keys, if its index lacks a shard key. | Omitting it: until the `INSERT`, no running statement holds the sequence, so a client that supplies the same id would not wait. |
| `ON CONFLICT` on an index without the generated key column | Refused. | Running it: a new id selects a random shard, so most upserts would insert a duplicate. |
| Rules, and stored code that calls `currval` or `lastval` | Refused. | A rule evaluates defaults again, and `currval` would return the last row's id. |

## Wrong guesses

- That a locking query behaves as a step as it does alone. Steps skipped the selection of rows, so `LIMIT 2` locked two rows on each shard. The results were equal to one server's; only a second session showed it.
- That locking reads with `LIMIT` worked. Their reply had two `CommandComplete` messages. pgx and psql accept that, but libpq's `PQexec` returns only the last result, so Django's `select_for_update().get()` and ActiveRecord's `with_lock` found no row.

## Measurements

`BenchmarkRun_EvaluatedWrite`, 2 shards without standbys, two runs at a load average of 77 on 32 cores:

| Write | Time |
|---|---|
| `INSERT` with a supplied key | 0.17 to 0.20 ms |
| With a default that uses no sequence | 0.52 to 0.60 ms |
| With an identity key, whose query also waits for a heartbeat through the standbys | 4.9 to 5.2 ms |
| `INSERT ... SELECT` of 1,000 rows of 3 columns | 42 to 44 ms |
| `UPDATE` with a locking subquery | 7.0 to 7.1 ms |

The patterns of `TestORMs_AnswerAsOneServerInEveryPhase` that were refused before a move, at 50% and after it:

| State | Django 3.2 | ActiveRecord 6.1 |
|---|---|---|
| At first | 41, 49 and 46 of 102 | 37, 46 and 41 of 104 |
| With evaluated writes, gathered statements and cursors | 0; the same with Django 5.2.9 and psycopg 3 | 0 |
| After two patterns each were added for known refusals | 2 of 104 in every phase | 2 of 106 in every phase |

Those are a row lock on a reference table in both, a `SERIALIZABLE` transaction without a shard key, and `NOTIFY`. No pattern has a `SERIALIZABLE` transaction with only the old key, which a move does break.
