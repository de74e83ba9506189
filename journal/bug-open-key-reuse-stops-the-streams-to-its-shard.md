# An open transaction that has reused a key stops the streams to its shard

Found by an independent tester (a model). It is open, and new in 0.4.0.

**How it showed.** Under `--assume-colocated`, a transaction deleted an order, inserted it for a tenant of the other layout, and stayed open. The cutover of an unrelated tenant waited for it.

**Cause.** The advisory lock of `formerreferrer.sql`, which keeps triggers from finding the former parent's rows, covers the whole shard. The applier needs it for every change to a table of such a foreign key.

**Rejected without a trial.** A lock per range would bring back the wrong results: a lagging stream can deliver referring rows in another range than that of the row whose key the writer took. Hashed key locks would collide in every large batch.

**Not tried.** Letting the applier lock the parents of its rows with `FOR KEY SHARE`, as a foreign key's check does.

**Test:** `open-key-reuse-blocks-cut-of-other-tenant`, which is expected to fail.
