# A restored replica won an election and replaced the intact ones

Found by an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A backup that was started once and read won after a restart, and all rows since the backup were lost. So did one that was recovered to a new timeline | A vote was only a position, and a server that no election named writes WAL too | Before it starts stopped data, the agent checks who ran it last. Such data votes as foreign, counts as an empty disk, and is replaced by a base backup |
| Another shard's backup replaced the shard | The same | Data whose `postgresql.conf` names another shard is never started. Another system identifier than the replica last had is foreign |
| A crash with one standby's agent paused took 5.5 s | The election waited 5 s for the third vote, and then decided the same | 200 ms, once the previous primary has voted. Only proven disks can win if they are a quorum |
| `cluster up` failed on one damaged standby | Its error was reported before the election could finish | The shorter wait, and errors are reported after 10 s during an election |

Data ran without an election if `pg_control` is in a primary's state, and either the agent never promoted it or `postmaster.opts` lacks the agent's `--cluster_name`.
The second condition covers a restore on the previous primary's host, which keeps that host's markers.

The documented restore of a whole shard is such data too. So a foreign vote wins if every replica has voted and no other has data, and a vote is replaced when its directory is moved away.

| Option | Verdict |
|---|---|
| A new identity file in the data directory | The backups of release 0.1 would lack it. They do have the shard's name in `synchronous_standby_names` |
| Compare `ca.crt` | New certificates would rebuild every standby |
| Refuse a timeline above the recorded one | A map from `--force-new-cluster` lacks legitimate ones, and a read adds no timeline |
| Let a replica that cannot start vote as empty | A busy port and one old disk would then lose commits |

`postgres --single` and `pg_resetwal` leave `postmaster.opts` unchanged. An old file copy of the primary to which the first had written won an election, and after the second the replica could not start, so no election ended.
The agent now passes `wal_log_hints=on` on the command line only. With data checksums it changes nothing, but a primary records it in `pg_control`, and both programs reset it.
Foreign data that fails to start three times votes as an empty disk. The scripts are `single-user-backup-wins-election` and `wal-reset-of-primary-blocks-election`.

A copy from before 0.3 lacks that record (`single-user-backup-of-first-release-wins-election`). A primary's data whose `postgresql.conf` has the standby names of such a release now counts as foreign once the map is upgraded.
A former primary that was down throughout the upgrade therefore needs a base backup.

**Not covered:** those programs on a primary that has run since before 0.3 or with `wal_log_hints` in `ALTER SYSTEM`, and any restore with `--replicas 1`.

**No fix is possible** for a clone that has its host's address, credentials and disk (`clone-with-host-address-acknowledges-commits`, an expected failure).
Until it is discarded, it sends the same messages as that host after a restore from a snapshot, which must acknowledge commits once it has caught up.
Its removal and the loss of the primary are then two lost disks of three. The election stops, because the remaining ones are below the watermark.
That needs a probe between the clone's first acknowledgment and the two losses. On a busy machine the script missed it once, and lost its row; 16 further runs passed.
So it is an intermittent expected failure, and `probed-commit-of-clone-is-lost`, which waits for the probes, must pass.

**Cost:** a primary that was started by hand, or a file copy of a primary on a standby's host, needs a base backup. With a second lost disk, the election then stops and logs the remedy.

**Tests:** the scripts `restored-replica-*`, `wrong-shard-restored-*`, `up-fails-on-one-damaged-standby` and `crash-failover-waits-for-standby-agent`;
`TestFailover_StandbyThatWasPromotedByHandDoesNotWin`, `TestDataFiles_MarkForeignWAL` and `foreign_wal.txt`.
