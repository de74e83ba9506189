# A drill took over beside a standby that the DSN omitted

**Found by** an independent reviewer (a model), among the open cases of [attached-failover-by-timeline-id.md](attached-failover-by-timeline-id.md).

**Symptom.** The primary acknowledged a row through the unlisted standby, and then restarted. The leader followed a server that had been promoted before that row.

**Cause.** Such a server is followed if the other standbys prove that they have no later WAL. Only the listed ones were counted.

**Fix.** `cluster attach` and the leader store how many more synchronous standbys the primary has had than the DSN lists. Each counts as unproven. A failover or `cluster attach` counts anew.
Refusing such a DSN was rejected: a single address, and `pg_receivewal` as a standby, are ordinary use.

**The first attempt counted walsenders.** A second tester let a standby reconnect beside its former walsender, which blocked a later failover (`reconnected-standby-blocks-later-failover`). The count is now of distinct names and addresses.

**The second attempt took every listed standby for a synchronous one** (`asynchronous-drill-standby-hides-unlisted-standby`). A listed server is now matched with the primary's walsenders by its `application_name`, and is subtracted only if one is synchronous.
The third attempt still subtracted one without a walsender there (`cascading-drill-standby-hides-unlisted-standby`).
An unlisted standby in the state `potential` counts too, because it acknowledges commits as soon as the listed one is promoted (`drill-standby-takes-over-beside-potential-standby`).
A listed standby that was never probed while it streamed, or whose name shares its first word with a synchronous one, still counts as synchronous.

**Still open.** A standby that connects while no leader probes is unknown. Since [the count decreases](replaced-standby-blocks-later-failover.md), that includes one that was only down: `restarted-unlisted-standby-is-forgotten` is an expected failure.
A count that never decreased prevented that, but blocked failovers after an ordinary replacement. Not tried: decreasing only after a change of `synchronous_standby_names`, which a successor with the same name would not cause.

**Cost.** On such a shard, a failover to a server without standbys of its own needs `cluster attach`, which the leader logs.

**Test.** `test/reproductions/drills/drill-standby-takes-over-beside-unlisted-standby.sh`.
