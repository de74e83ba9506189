# Failovers of attached shards were followed by the timeline ID alone

Found by an independent tester (a model).

**How it showed.** A standby that was promoted for a drill took over a healthy shard, and could acknowledge writes that the primary lacked. A second promotion that chose the same timeline ID was never followed.

**Cause.** The leader followed exactly the servers with a higher timeline.

**Fix.** Another server replaces the recorded primary only if that one fails to commit through its synchronous standbys within 1 s. On the same timeline, the other server must itself commit that way.
`cluster attach` accepts a lower timeline from a server that commits, which undoes a takeover.

**Not fixed:** a drill still takes over if the primary cannot commit for 1 s meanwhile, or has no synchronous standby. Nothing distinguishes that from a failover.

**Cost.** A failover from a silent primary is followed up to 1 s later.

**Tests:** `promoted-drill-standby-takes-over-shard`, `promoted-drill-standby-acknowledges-writes`, `second-failover-on-same-timeline-is-not-followed`.
