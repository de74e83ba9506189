# A shard had no primary after a power loss during a transaction with many savepoints

Found by an independent tester (a model).

Every instance restarts as a standby. If its last checkpoint saw a transaction with over 64 subtransactions, it accepts no connection until a primary logs a later snapshot.
A vote needed SQL, so there never was such a primary.

The agent now recognizes a standby that has logged its consistency but accepts no connection. It reads the position that a clean shutdown writes to `pg_control`, and promotes by a signal.
That takes three restarts, because a shutdown that creates a restart point does not record the end of the replay. On versions 15 and 18, the position equaled the one in the next history file.

`pg_waldump` would need no restart, but the agent would have to follow the timelines itself. The position in the log's "invalid record length" can include a page header.

**Cost:** such an election took 8 s on an empty shard, and replays the WAL since the last checkpoint up to four times. With an archive, the agent then asks for a new base backup.

**Not covered:** PostgreSQL's log must reach the agent's file, so not with `logging_collector`.

**Test:** the script `subtransactions-block-restart-after-power-loss`.
