# After the upgrade, joins relied on constraints that release 0.1.0 had not enforced

Found by an independent tester (a model).

**How it showed.** A `GROUP BY` missed duplicates of a unique column on two shards, and a join along a `NOT VALID` foreign key missed a row. 0.1.0 refused both queries.

**Cause.** Routers take a unique key or a validated foreign key as proof that rows share a shard. 0.1.0 accepted any unique index without a flag, and did not record whether a foreign key was validated.

**Fix.** The upgrade reads the state of each foreign key, and marks the unique indexes without the shard key as unchecked. Such joins are gathered until the next move's plan has checked the index.

**Cost.** On an upgraded cluster, those joins have the limit of 32 MiB until its next move.

**Tests:** `upgrade-trusts-unenforced-unique-constraint`, `upgrade-trusts-not-valid-foreign-key`.
