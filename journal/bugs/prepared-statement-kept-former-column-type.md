# A pooled statement kept the former type of a column

**Found by** an independent tester, a model.

**Symptom.** After a column had changed from `date` to `timestamp`, unnamed statements stored midnight, and point reads with a literal missed their row. That lasted as long as the pooled connection.
It took direct DDL, or a migration that the router had missed.

**Cause.** PostgreSQL keeps the parameter types that it inferred at the first `Parse`. Neither a digest nor the key of the prepared statement had the types of columns.

**Fix.** The key has a hash of all column types, so new definitions make the router prepare statements again. Until it has them, the shard refuses: a table's digests list its columns' types,
and a read of tables alone checks those of the columns that it mentions while it is planned. A column that only one side has is no difference, so `ADD COLUMN` may reach the shards one by one.

**A fault of the first fix,** found by another tester, a model. The newly prepared statement hid a changed result type, so JDBC read 0 from a column that had become `bigint`.
A new hash now also makes the router compare the description of each prepared statement, in one more round trip.

**Cost.** A cached plan pays nothing. Each planning of a read of tables alone has one more index scan of `pg_attribute` for each table.
For two of ten columns that took 43 µs, beside 8 µs for `check_plain_table`, as the minimum of 7 rounds of 200 calls with 25% steal time.

**What remains.** A cluster of one shard compares no digests, so there a router can keep the former type until its next read of the definitions, within 5 s.

**Tests:** `changed-column-type-truncates-parameter`, `stale-router-truncates-parameter`, `jdbc-reads-zero-after-direct-column-type-change`.
