# A server that was no replica of a shard acknowledged or answered for it

Found by an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| `replace-host` with the primary's agent stopped, and then one lost disk, lost a commit | The successor took the vote while the old replica still acknowledged | The primary's agent hands over the vote: it stops counting the old replica, waits until the successor has flushed all WAL up to then, and changes the group |
| A standby's backup, started as a restore test, acknowledged commits | It had the standby's name and password file | The password file is beside the data directory |
| So did a clone of a standby's host, whose server was started by hand | It had that file too | `primary_conninfo` names the file through a descriptor that only the agent passes to the postmaster |
| So did a backup of a standby of release 0.1 | The password is inside it, and no rule of `pg_hba.conf` can match a name | Standbys acknowledge under a new `application_name`. The slots keep their names, so the upgrade loses no retained WAL |
| After two hosts swapped addresses, a read found no row | No request names its shard | A router compares each new connection's `cluster_name` with the shard |

Checking the primary's agent before the handover would leave the race. Letting the successor acknowledge before it votes would lose its commits in the same way.

**Not covered:** a clone with the machine's memory or address, and the connections of agents and controllers to a swapped address. A copy of release 0.1 or 0.2 can still occupy an absent standby's slot.
Matching the standby's address in `pg_hba.conf` was rejected, because a host can connect from another address than it listens on.

**Cost:** `replace-host` waits for the primary's agent. During the handover a shard has one acknowledging standby fewer. Each new connection of a router takes one more round trip.
At the upgrade every standby reconnects once, and commits wait until the agents of the primary and of a standby run the new release. Not measured.

**Tests:** the scripts `replace-host-loses-commit-of-replaced-standby`, which passes because the replacement waits, `restored-standby-backup-acknowledges-commits`,
`cloned-host-acknowledges-commits`, `backup-of-first-release-acknowledges-commits` and `swapped-host-address-answers-from-other-shard`;
`TestReplaceHost_OfTheOnlyStandby`.
