# pg_upgrade changed the identity of an attached shard

Found by an independent tester (a model).

**How it showed.** After `pg_upgrade`, `cluster attach` was refused for good, so no failover was followed.

**Cause.** The system identifier was the shard's only identity.

**Fix.** Outside a move, `cluster attach` accepts a new identifier if the server's copy of the map names this shard under the former one, and the former primary does not commit. The copies then get the new identifier.

**Limit.** A restore of the map between `pg_upgrade` and that command is still refused.

**Cost.** None.

**Tests:** `pg-upgrade-strands-moved-shard`.
