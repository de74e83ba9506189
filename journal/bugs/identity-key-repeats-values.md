# An identity column in the shard key repeated values

Found by an independent tester (a model).

**How it showed.** An `INSERT` failed with `23505` after a failover, and on attached shards whose values had all come from one shard's sequence. A `bigserial` key did not.

**Cause.** The router draws such keys with `pgrekey.generate_identity_values`, which its analysis did not count as a call of `nextval`.
So the query waited for no standby, ran on any shard, also one without a range, and did not check the sequence's definition.

**Fix.** The call counts as `nextval`, and the query names the column's sequence, which the definitions now have. `INSERT` and `COPY` share that query.

**Cost.** Such a statement now waits for a heartbeat, like one with a `bigserial` key. Inserts that supply their shard key are unchanged.

**Tests:** `failover-reissues-stored-identity-key`, `identity-key-repeats-values-of-attached-sequence`.
