# All primaries were in one failure domain

Found by an independent tester (a model). With 3 shards on 9 hosts in 3 domains, `switchover --spread` changed nothing.

**Cause.** Placement, spreading and failback counted primaries only by host.

**Fix.** Among choices that are equally even over the hosts, each prefers the domain with fewer primaries of the layout.

**Cost.** None.

**Test:** `failover/primaries-share-one-failure-domain`, `TestState_SpreadsPrimariesOverDomains`.
