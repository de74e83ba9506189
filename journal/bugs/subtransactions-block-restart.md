# A shard had no primary after a power loss during a transaction with many savepoints

Found by an independent tester (a model).

Every instance restarts as a standby. If its last checkpoint saw a transaction with over 64 subtransactions, it accepts no connection until a primary logs a later snapshot.
A vote needed SQL, so there never was such a primary.

The agent now recognizes a standby that has logged its consistency but accepts no connection. It reads the position that a clean shutdown writes to `pg_control`, and promotes by a signal.
That takes three restarts, because a shutdown that creates a restart point does not record the end of the replay. On versions 15 and 18, the position equaled the one in the next history file.

`pg_waldump` would need no restart, but the agent would have to follow the timelines itself. The position in the log's "invalid record length" can include a page header.

**Cost:** such an election took 8 s on an empty shard, and replays the WAL since the last checkpoint up to four times. With an archive, the agent then asks for a new base backup.

With `logging_collector` the agent missed both messages. It now reads the file that `current_logfiles` names, as text, CSV or JSON, and adds `stderr` to a `log_destination` of only `syslog`.

One such standby also answered no probe, so the controller lacked a quorum of witnesses and started no election after the primary's host had failed.
A standby that refuses each probe with `57P03` is now a witness after 3 s of the primary's silence. Witnesses only prevent needless elections; safety rests on the votes and the leases.
The longer timeout spares a briefly paused primary, because before version 18 the refusal does not tell a missing snapshot from a long replay.

A `log_min_messages` above `log`, translated messages and [an external `log_directory`](shared-log-file-misleads-election.md) hid the messages too. All three settings can be reloaded,
so a standby now starts with the agent's values, and gets the operator's when it is ready. Its first messages are therefore in the default directory.
No other signal was found: before version 18, the refusal of a connection, `postmaster.pid` and the process title are the same for a standby without a snapshot and an inconsistent one.
`external-log-directory-blocks-restart-after-power-loss` covers the directory and the level; translation has no test.

**Not covered:** those settings in `ALTER SYSTEM`.

**Tests:** the scripts `subtransactions-block-restart-after-power-loss`, `collected-log-blocks-restart-after-power-loss` and `standby-without-snapshot-blocks-failover`; `starting_witness.txt`.
