# A directly attached partition lacked its lookup entries

**Found by** an independent tester (a model).

**How it showed.** An administrator attached a filled table on every shard. Statements by the old key then missed 11 of its 20 rows.

**Cause.** Only a router's migration refused that.

**Fix.** On a managed shard, the event trigger refuses it too, with the remedy.

**Not fixed.** An attached shard has no such trigger. Routers could ignore the index beside a partition that the map lacks, but every partition that a job creates empty would then cause fan-outs.
The catalogs do not show whether a partition had rows when it was attached. That option was not built.

**Cost.** One catalog query for each `ALTER TABLE` of a superuser.

**Test:** `directly-attached-partition-lacks-lookup-entries`.
