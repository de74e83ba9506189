# A shared log file made a standby vote before the end of its replay

Found by an independent tester (a model), before a release had the bug.

With `logging_collector` and an absolute `log_directory`, the instances of a host can write one file. The agent took another instance's
"waiting for WAL to become available" and "consistent recovery state reached" for its own. After a power loss it killed replaying standbys every 2 s,
or voted with an unfinished replay, so that a lagging standby won and an acknowledged commit was lost.

The agent now reads a collected log only if its path, without symbolic links, is in the instance's directory, as the default `log_directory` is.
It also deletes `current_logfiles` before a start and ignores a log that is older than that file, so the last lines of an earlier postmaster do not count.

| Rejected | Reason |
|---|---|
| Match the process ID of each line | `log_line_prefix` can omit it, and hosts can share a directory |
| Add the instance's name to `log_filename` | It changes the paths that the operator has configured |

With another `log_directory`, a power loss beside over 64 savepoints then left no primary, until standbys [started with the default one](subtransactions-block-restart.md).

**Tests:** `TestSupervisor_ReadsOnlyOwnCollectedLog`.
