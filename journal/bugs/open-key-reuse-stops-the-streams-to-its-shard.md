# An open transaction that has reused a key stops the streams to its shard

Found by an independent tester (a model). It was new in 0.4.0.

**How it showed.** Under `--assume-colocated`, a transaction deleted an order, inserted it for a tenant of the other layout, and stayed open. The cutover of an unrelated tenant waited for it.

**Cause.** The advisory lock of `formerreferrer.sql`, which keeps triggers from finding the former parent's rows, covers the whole shard. The applier needs it for every change to a table of such a foreign key.

**Rejected without a trial.** A lock per range would bring back the wrong results: a lagging stream can deliver referring rows in another range than that of the row whose key the writer took. Hashed key locks would collide in every large batch.

**Fix.** The applier only tries the lock. Without it, every changed row passes through its parked table, and returns only if `FOR KEY SHARE SKIP LOCKED` locks each of its parents, as a foreign key's check would.
A writer now parks the parent before the referring rows, so it waits for that row lock and then sees them. This replaces the 800 ms wait of [the earlier fix](key-reuse-starves-applier.md).

**Cost** (not measured). While such a transaction is open, the applier uses no workers, and repeats the start of each transaction that changes those tables.

**Limits,** by reading. A change to a row that the transaction itself has parked still waits for it, as for any row lock. Changed rows that refer to each other in a cycle, or have no follower row as their parent, stay parked while any such transaction is open, which holds back their cut.

**Tests:** `open-key-reuse-blocks-cut-of-other-tenant`, `referrer-arrives-during-open-key-reuse`.
