# `COMMIT AND CHAIN` lost `DEFERRABLE`

Found by an independent tester (a model).

**How it showed.** The chained read-only transaction took no snapshot of all shards, so its second shard gave `0A000`.

**Cause and fix.** `BeginChain` copied the other modes, and now also this one. It costs nothing.

**Test:** `transactions/chained-transaction-loses-deferrable`.
