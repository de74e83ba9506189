# An update across partitions duplicated a generated key

Found by an independent tester (a model).

**How it showed.** An `UPDATE` moved a row to a partition in which another shard had its primary key.

**Cause.** PostgreSQL fires the row trigger for it as an `INSERT`, and the router had selected only the reports of updates.

**Fix.** An update of a partitioned table's key selects both. If only partitions have the index, every update does, since the map lacks the partition key.

**Cost.** Those updates commit in a second round trip. Not measured.

**Tests:** `partition-update-duplicates-primary-key`, `TestRun_SuppliedKeysAreUniqueAcrossShards`.
