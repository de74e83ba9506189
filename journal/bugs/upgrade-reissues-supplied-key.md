# After the upgrade, a sequence issued an id that the application had supplied

Found by an independent tester (a model).

**How it showed.** Two shards stored the primary key 3.

**Cause.** Routers advance a sequence past a supplied value, and search no shard for a generated one. Those of 0.1.0 advanced nothing.

**Fix.** The upgrade advances the sequences past the stored values, as `attach` does.

**Cost.** The upgrade reads the maximum of each column that a sequence fills, which scans a table without an index on it. Not measured.

**Tests:** `upgrade-reissues-supplied-key`.
