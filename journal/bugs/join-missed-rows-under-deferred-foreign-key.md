# A join missed rows while a deferred foreign key was violated

**Found by** an independent tester (a model).

**How it showed.** With a deferred key on `(customer_id, invoice_id)`, a transaction inserted a payment for another customer's invoice. Its join on `invoice_id` alone had no row.

**Cause.** The proof of co-location assumed that every validated foreign key holds, so each shard ran the join alone.

**Fix.** After a transaction's first write, the proof ignores a part of a deferrable foreign key, so the statement is gathered. A join on the whole key needs no change: its columns include the shard key, or
`--assume-colocated` covers them. Ignoring every deferrable key was rejected, because Django declares all of its keys that way. The routers read the deferrability with the definitions, so the map is unchanged.

**Cost** (not measured). Such a join has the limits of a gathered statement, also if the key is not deferred at that moment, and cannot lock rows.

**Tests.** `join-misses-row-under-deferred-foreign-key` and `TestRun_JoinAlongViolatedForeignKey`.
