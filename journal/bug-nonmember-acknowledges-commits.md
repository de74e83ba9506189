# A server that was no replica of a shard acknowledged or answered for it

Found by an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| `replace-host` with the primary's agent stopped, and then one lost disk, lost a commit | The successor took the vote while the old replica still acknowledged | The primary's agent hands over the vote: it stops counting the old replica, waits until the successor has flushed all WAL up to then, and changes the group |
| A standby's backup, started as a restore test, acknowledged commits | It had the standby's name and password file | The password file is beside the data directory |
| After two hosts swapped addresses, a read found no row | No request names its shard | A router compares each new connection's `cluster_name` with the shard |

Checking the primary's agent before the handover would leave the race. Letting the successor acknowledge before it votes would lose its commits in the same way.

**Not covered:** a clone of a whole machine, a backup that release 0.1 made, and the connections of agents and controllers to a swapped address.

**Cost:** `replace-host` waits for the primary's agent. During the handover a shard has one acknowledging standby fewer. Each new connection of a router takes one more round trip. Not measured.

**Tests:** the scripts `replace-host-loses-commit-of-replaced-standby`, which passes because the replacement waits, `restored-standby-backup-acknowledges-commits` and `swapped-host-address-answers-from-other-shard`;
`TestReplaceHost_OfTheOnlyStandby`.
