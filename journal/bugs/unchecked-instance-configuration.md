# An unchecked configuration disabled failovers

Found by an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| After a misspelled setting, all replicas were ready, but no election ended | PostgreSQL ignores a whole file with one error, so no standby detached | An agent passes its settings to `postgres -C`, and does not start with invalid ones. Its instances keep running with the last valid file |
| A missing preloaded library made a restarted standby take base backups without end | `postgres -C port` loads no library | The agent loads the libraries with `postgres -C shared_memory_size` in a temporary instance, and does not start if one fails |
| No election ended after a newer major version was installed | The agent took the newest installation | It takes that of its instances' `PG_VERSION`, and otherwise does not start |
| A lowered `max_connections` made a standby take base backups without end | A standby refuses limits below those in its control file | A standby starts with at least those, and `cluster restart` refuses to lower them |
| `restore_command` overwrote a shard's WAL with another's | Shards of release 0.1 have equal file names. A standby that has voted could also get more WAL from it | It is refused, as are the recovery targets and `recovery_min_apply_delay` |

Omitting only an invalid setting would let a misspelled `archive_mode` stop the backups unnoticed.
A limit cannot be lowered, because every primary starts as a standby. That would need a restart of the winner within its election, which was not built.

**Not covered:** a library that is removed while the agent runs, and settings made by `ALTER SYSTEM`.

**Cost:** one more process at an agent's start, and with preloaded libraries an `initdb`.

**Tests:** the scripts `misspelled-setting-blocks-failover`, `missing-library-destroys-restarted-replicas`, `newer-major-version-blocks-failover`, `lowered-max-connections-disables-standby` and `restore-command-overwrites-wal-of-other-shard`;
`TestSelectInstallation_ChecksTheSettings` and `TestRaiseStandbyLimits`.
