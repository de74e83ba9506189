# A cut hid a conflict from SERIALIZABLE

**Found by** an independent tester (a model).

**How it showed.** A transaction read X and Y on one shard. Y's range was cut and updated, a report saw the new Y and the old X, and the transaction then wrote X. All three committed.

**Cause.** Only the range of a transaction's first read was locked. Y could leave, and the applier's write meets no predicate lock. So no server saw both edges of the pivot, on which [isolation-level.md](../decisions/isolation-level.md) relies.

**Fix.** The router records the ranges that a `SERIALIZABLE` transaction reads. If it has written, its commit takes their locks, which fails with `40001` if a cut has touched one since the snapshot.
A single write on a set of ranges locks that set before it runs.
Locking each range when it is read was rejected by reasoning: a rollback to a savepoint releases that lock but keeps the read, and long readers would block more cuts.

**Cost** (not measured). Nothing outside a move or at other levels. In a move, one more round trip for a writer that has read a range which it has not locked.

**Test.** `cut-hides-serializable-conflict` and `TestRun_SerializableWriteFailsAfterCutOfItsReads`.
