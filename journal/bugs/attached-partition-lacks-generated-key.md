# A partition without defaults had no generated key

Found by an independent tester (a model).

**How it showed.** After `ATTACH PARTITION` of a table that `LIKE` had created, two shards stored one primary key.

**Cause.** Each partition's own default decided whether its index was searched, but an `INSERT` into the root uses the root's.

**Fix.** A partition's column has a unique default if that of its root has.

**Cost.** Supplied values of such partitions are searched. Not measured.

**Tests:** `attached-partition-does-not-enforce-primary-key`, `TestRun_SuppliedKeysAreUniqueAcrossShards`.
