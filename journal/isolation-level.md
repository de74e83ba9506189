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
