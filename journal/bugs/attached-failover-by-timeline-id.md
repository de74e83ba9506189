# Failovers of attached shards were followed by the timeline ID alone

Found by an independent tester (a model).

**How it showed.** A standby that was promoted for a drill took over a healthy shard, and could acknowledge writes that the primary lacked. A second promotion that chose the same timeline ID was never followed.

**Cause.** The leader followed exactly the servers with a higher timeline.

**Fix.** Another server replaces the recorded primary only if that one fails to commit through its synchronous standbys within 1 s. On the same timeline, the other server must itself commit that way.
`cluster attach` accepts a lower timeline from a server that commits, which undoes a takeover.

The first version tested the primary at every probe. A second tester (a model) showed that a standby's restart during the drill then caused the takeover (`drill-standby-takes-over-after-standby-restart`).
The leader now remembers that the primary has committed since the promotion.

A drill still took over a shard without a synchronous standby (`drill-standby-takes-over-asynchronous-shard`). With `allow_asynchronous_failover`, a local commit now counts as the primary's commit,
so a failover of such a shard must stop the old primary first; otherwise the leader logs that `cluster attach` is needed.

A third tester (a model) showed two more takeovers. A new leader that found the primary restarting knew nothing of the drill (`drill-standby-takes-over-after-controller-restart`), so the group now records it.
And a restore of the map chose the highest timeline (`attach-restores-map-onto-drill-standby`). Every `cluster attach` now refuses a list in which a primary on a lower timeline has the standbys that its commits need.

A drill also took over if the primary was down when a leader first saw it (`drill-standby-takes-over-before-leader-sees-it`), or if the operator had cleared the primary's `synchronous_standby_names`
(`drill-standby-takes-over-from-primary-without-standby`). Both were found by reading the code, and both scripts fail on 0.3.0.
A promoted server that cannot commit through standbys of its own is now followed only if the primary cannot commit at all, and if the other listed standbys show that their WAL ends before the fork of its timeline.
One that is absent or still replaying proves nothing. So a failover to the last of three servers needs `cluster attach`, which the leader logs.

A standby that the DSN omits has [its own fix](drill-beside-an-unlisted-standby.md). **Not covered:** shards without synchronous standbys, whose failovers can lose writes anyway.

**Cost.** A failover from a silent primary is followed up to 1 s later.

**Tests:** `promoted-drill-standby-takes-over-shard`, `promoted-drill-standby-acknowledges-writes`, `second-failover-on-same-timeline-is-not-followed`.
