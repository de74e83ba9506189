# A node that answered but could not work was never replaced

Found by independent testers (models).

| How it showed | Cause | Fix |
|---|---|---|
| A primary with a hung disk stayed the primary | The probe read only shared memory | The probe also reports a WAL write in progress. An election starts if the flushed position stays the same during 10 s of those |
| One standby with a hung disk prevented the election of five replicas | Waiting for the disk counted as receiving WAL, which is a veto | Such a standby is only no witness |
| No election after a replication stall, if the leader had changed | Only a standby that this leader had seen receiving WAL counted as lagging | So does one whose WAL goes beyond the start of the term |
| A controller with a hung disk kept leading, and two verifications deadlocked | Its member could not process the election | The leader asks the other members for their term every 500 ms |
| A frozen standby stayed ready | The status showed the last result without a limit | Readiness expires after 15 s |

A probe that commits would show a hung disk too, but every controller would then write WAL on every idle shard.

Those 10 s missed the limit of a failover (`hung-disk-delays-failover`). A timeout of 1.5 s met it, but a stall of all three disks for 4 s then caused an election, because an idle standby shows nothing about its disk.
So during the primary's stall, each probe of a standby now creates and drops a temporary slot, which syncs files. The election starts after 1.5 s if a quorum has done that for 0.5 s; the stall of all three started none.
A local cluster, whose replicas share a disk, keeps the 10 s. The cost is a failover after one sync of 1.5 s on the primary alone.

**Not fixed:** if the first primary of a new shard loses its disk before a standby has its copy, all vote empty, and the move stays in `provisioning`.
Empty votes must not recreate a published shard, and a standby would resume its copy of the lost one. `reshard abort` and a new start avoid that. No fix was built.

**Cost:** a disk that all replicas share and that stalls for 10 s causes a needless election. The probe of a busy primary reads `pg_stat_activity`. Not measured.

**Tests:** the scripts `*-with-hung-disk-*`, `hung-disk-starts-no-failover`, `replication-stall-is-missed-after-leader-change` and `frozen-standby-stays-ready`;
`hung_primary_disk.txt`, `hung_standby_disk.txt` and `replication_cut_before_first_probe.txt`. The controller's script also passed once without the fix, because the deadlock is a race.
