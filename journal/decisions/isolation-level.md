# Why the isolation level across shards is not one server's

[Atomic visibility](atomic-visibility.md) leaves two histories that `READ COMMITTED` of the SQL standard allows and one PostgreSQL server never has.
The constraint is that a statement on one shard uses one round trip to that shard, and waits for no transaction whose rows it does not lock. Only the validation below was built.

## A statement sees only the later of two transactions

T1 commits on shard A alone. After its acknowledgement, T2 commits on shard B alone. A fan-out has its snapshot of A before T1, and that of B after T2.

Compare a second run, in which T1 commits only after T2. Neither transaction sends a message beyond its own shard, so each shard and the fan-out's router have the same
sequence of events in both runs. The snapshots are valid in the second run. Without a bound on the clocks' offsets, a router that rejects them in the first must reject them in both.
So it must reject a set of snapshots whenever any shard can have committed between its own snapshot and the last one. It cannot repair the set, because PostgreSQL reads neither at an earlier
time nor with a chosen transaction added. At 700 commits/s on each of 256 shards, a window of 1 ms has 180 commits.

| Option | Verdict |
|---|---|
| Hold all commits while the snapshots are taken | Exact. Every write waits for the slowest shard of every fan-out, and for a paused router. |
| Delay each acknowledgement by a bound on the snapshots' spread | Every write pays it, and safety depends on clocks. |
| Run the statement until two results are equal | Doubles every fan-out, and a `count(*)` under inserts never ends. |

### Attempt: validate the snapshots

Each shard reported a hash of `pg_current_snapshot()` with its tags. After the last report, the router read that hash again on a second connection to each shard, and repeated the statement if one had changed.
That is exact, writers pay nothing, and `fan-out-sees-deleted-row-and-its-replacement` passed. But the fan-out starves, as predicted, so the change was dropped.
The table has the mean latency of a `sum` of 1,000 rows on 4 shards, beside single-row updates. Each cell is one run of 4 s on 4 cores of a shared machine, without `fsync`.

| Commits/s in the cluster | Without | With validation |
|---|---|---|
| About 1 | 2.3 ms | 2.1 ms |
| 200 | 1.5 ms | 3.6 ms |
| 1,000 | 2.7 ms | 20 ms |
| 4,000 | 3.4 ms | 215 ms |

A limit on the repetitions would bring the wrong answer back under load, where it is most likely.

## A later statement misses a commit that an earlier one has seen

T commits on A and B. No two servers change at the same instant, so there is a moment at which A shows its part and B does not. A client reads A, tells another client, and that one reads B.
B cannot tell this run from one in which T has not been decided and will abort. In the first it must show T, and in the second it must not. So it has to wait or ask, whichever shard commits first.

| Option | Verdict |
|---|---|
| Each statement waits for its shard's prepared transactions | Exact, and used for reference tables. One transaction in doubt would stop every statement on its shards, until its coordinator's shard is back. |
| Wait only for those with the statement's keys | Each statement pays the check. A transaction with a trigger or without keys still stops the whole shard. |
| The committing router holds its own statements | Free for the shards, but misses every other router. |

The window ends before `COMMIT` returns, and a row lock waits for the prepared transaction as for any other. docs/guarantees.md states the resulting level as a promise.

## One snapshot above READ COMMITTED

A statement outside a transaction block took no notice of the session's level. Two such reads could see two commits in opposite orders, which snapshot isolation forbids (`fan-out-beside-two-commits`).

| Option | Verdict |
|---|---|
| Refuse it | An application with only the old key and such a default could read nothing after its move. Not built. |
| A shared lock in every commit, which the reader takes exclusively | Every write pays, and stops for each such read. Not built. |
| The validation above | Needs a second connection to each shard while the first is held. |
| **Read each snapshot first, and have the statement assert it** | One more round trip on the same connections. Writers pay nothing. |

Let t be the time at which the router has the last first snapshot. Each shard has the same snapshot before and after t, and its set of committed transactions only grows, so that is its state at t.
The tags exclude a partly committed transaction, and a lookup is repeated afterwards.
At `SERIALIZABLE`, every cycle under snapshot isolation has a pivot with an incoming and an outgoing anti-dependency. The pivot writes, and a transaction block stays on one shard, whose server therefore sees both edges.
A single write on several shards loses its predicate locks where it changes nothing, and two of them swapped rows (`serializable-fan-out-writes-skew`). So that level refuses it, and `plan` reports it from the traffic.

The check starves as the table above shows, so the statement fails with `40001` after 2 s. That error is ordinary at these levels, and `plan` warns of such a default.

## Why the remaining differences conform

These arguments were written together with the change, and checked by a model that did not write them. All three hold against the SQL standard and the promises, but not against the behavior of one PostgreSQL server.
The first also shows that no fix exists without delaying writers or starving readers. The other two show conformance only: a snapshot on every shard, and an evaluation of the select list after the join, would remove those differences.
The three scripts are accordingly weaker than those that they replaced, which expected PostgreSQL's behavior.

**Only the later of two commits, at `READ COMMITTED`.** The read R misses T1 on shard A, and sees T2 on shard B, which began after T1 was acknowledged.

1. The standard forbids only dirty reads at this level. Adya's PL-2 forbids aborted reads, intermediate reads, and cycles of write and read dependencies. Each shard's snapshot has only final, committed versions.
   R writes nothing, so only anti-dependencies leave it, and no forbidden cycle contains it.
2. Promise 2 is about one key. R reads each row at its shard's snapshot, which is between R's request and its reply. That instant is the linearization point for the row. A key that changes its shard is the subject of [key-reuse.md](key-reuse.md).
3. Promise 6 needs R to see what was acknowledged before it began. T1 committed after R's snapshot of A, and so after R began. R sees all of T2 and none of T1.

The first section shows that no router can exclude the history without delaying writers or starving readers. `fan-out-beside-two-commits` asserts the three points.

**The snapshot after `SELECT 1`.** Let H be a history in which the transaction runs statements without a table, and takes its snapshot at the next. Move those statements to just before that snapshot.
They read no row, so their results stay, and the history is then one of a PostgreSQL server. The snapshot is within the transaction's interval, so it has everything that was acknowledged before `BEGIN`, and reads repeat.
Only a client that orders `SELECT 1` before another client's commit by a message outside the database can tell. To serve it, the router would have to open a snapshot on every shard, since the statement names none, and PostgreSQL cannot take one in the past.
A refusal would break each driver that validates its connection in a transaction. `repeatable-read-takes-snapshot-at-first-table` asserts the promise.

**The error of a row that a join omits.** The standard defines a join over the complete derived table, so the error belongs to the statement's defined evaluation, and a server that postpones the select list may omit it.
One PostgreSQL server raises it too if it does not flatten the subquery, as after `OFFSET 0`, which changes no result. The statement fails as a whole, so no answer is wrong.
`gathered-read-has-only-errors-of-some-plan` shows both plans, and asserts that `CASE` and the subquery's own `WHERE` prevent the error.

## The locking portal

A prefetched locking portal was run again after any write, with a new snapshot. It now keeps its rows unless the write can update or delete rows of its tables.
After a delete from its only table it runs again, and is refused if it has a row that the first run lacked. That compares the returned columns, so a concurrent row that equals a deleted one in all of them passes for it.
After an update it is refused, because PostgreSQL skips the updated rows and the router cannot identify them.
