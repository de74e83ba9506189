# An attached shard's address reached another shard

Found by an independent tester (a model).

**How it showed.** Two attached servers restarted at each other's address. Reads and updates found no row, without an error.

**Cause.** Routers checked only the `cluster_name` of managed instances, and controllers and agents checked nothing.

**Fix.** Each new connection to an attached server reads the shard's name from its copy of the map, and fails if that is another shard of the map. So neither a stream nor a new copy of the map reaches the wrong server.

**Rejected.** The system identifier: shards that began as copies of one server share it, and `pg_upgrade` changes it.

**Cost.** Two queries for each new connection. Not measured.

**Tests:** `swapped-attached-address-answers-from-other-shard`, which passes by an error.
