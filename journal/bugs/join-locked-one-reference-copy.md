# A join locked one copy of a reference row

**Found by** an independent tester (a model).

**How it showed.** Two transactions ran `invoices JOIN coupons ... FOR UPDATE NOWAIT` for one coupon and invoices of different shards. Both succeeded.

**Cause.** Each locked its own shard's copy. A refusal would break ordinary queries, such as Django's `select_related` with `select_for_update`.

**Fix.** The join also returns the primary keys of its reference rows, and a second statement locks those on the leader of reference writes, in the same mode. The first locks keep the rows unchanged meanwhile.
With `SKIP LOCKED`, the join is repeated without the rows that the leader has skipped.

| Rejected by reasoning | Why |
|---|---|
| Lock every copy afterwards | Two waiters that wake up together hold one copy each, and deadlock |
| Lock the leader's row first | It reverses PostgreSQL's order, and deadlocks with a transaction that already holds the sharded row |
| One lock for the table | It serializes the workers of a queue that lock different rows |

A transaction that keeps one snapshot was at first exempt, because it cannot use a second shard (`repeatable-read-join-locks-reference-row-on-one-shard`).
The leader now joins it for that statement alone, under the current map. No value of the leader's snapshot reaches the client.

**Not fixed.** At those levels a fan-out is allowed only as a whole transaction, which the two statements would not be. A locking clause inside a write or a subquery cannot return the keys (`subquery-locks-reference-row-on-one-shard`),
unless the router evaluates that subquery by itself. Nor can a join that does not see the primary key. The check of a foreign key locks only its own copy.

**Cost** (not measured). One more round trip, a two-phase commit, and the leader's availability. The result is buffered, so a portal locks all its rows at once.
A concurrent write to the same reference row takes the two locks in the other order, so one of both can fail with `40001`.

**Tests.** `join-locks-reference-row-on-one-shard`, `TestRun_JoinLocksReferenceRowsForAllShards` and `TestRun_JoinLocksReferenceRowsAcrossCuts`.
