# The documented backups did not restore a cluster that had lost every disk

Found by an independent tester (a model).

**How it showed.** With the credentials, a base backup and the WAL archive, `cluster restore` answered "no shard has a stored map".

**Cause.** The restore found managed groups only in the hosts' `inventory.json`, which no backup has.

**Fix.** While the store has no map, an agent also reports each data directory that the manual's recovery has produced, with the replica count from
its `postgresql.conf` and the database name from `postgres --single`. The restore uses a surviving record of the group, or else plans a new group
around that directory. Once it has read the map from the shards, it raises the new group's term above the stored one. Earlier backups have all of this.

**Rejected.** Storing the inventory in the data directory: the backups that exist lack it.

**Cost.** The standbys' hosts and all ports can differ from the lost ones.

**Tests:** `backups-do-not-restore-lost-cluster`, `TestRestoreBackupGroups_AssignsDistinctPortsAndHigherTerms`.
