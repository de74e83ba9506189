# A cluster with a stale map detached another cluster's shards

Found by an independent tester (a model).

**How it showed.** A second cluster had taken the shards over and was in a move. `cluster detach` in the first dropped the schema `pgrekey`, so statements failed and `abort` hung.

**Cause.** The command does not go through the leader, and ignored `StaleReason`.

**Fix.** It refuses a map that is marked stale. It also compares the epochs of the current shards itself, because the leader does so only when it starts.

**Cost.** A silent shard adds 5 s to the command.

**Tests:** `stale-cluster-detach-drops-fence-of-running-move`.
