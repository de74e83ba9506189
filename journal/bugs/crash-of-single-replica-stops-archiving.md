# A crash of a single replica could stop its archiving

Found by an independent tester (a model). 0.3.0 has it.

**How it showed.** After a crash between the end of `archive_command` and the rename to `.done`, the documented command refused the duplicate forever, and `pg_wal` grew.

**Cause.** A duplicate is ignored only for a non-empty `.ready` file, which the agent wrote only before a start as a standby.

**Fix.** The agent also marks the `.ready` files before it starts a single replica that was not shut down cleanly.

**The first attempt marked them at every start.** A second tester's command failed silently, and a clean restart then discarded its backlog: `clean-restart-discards-archive-backlog`.

**Cost.** For those files, status 1 without a message counts as a duplicate, as it does with several replicas.

**Test:** `crash-of-single-replica-stops-archiving`.
