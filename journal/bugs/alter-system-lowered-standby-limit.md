# No replica started after `ALTER SYSTEM` had lowered a limit

Found by an independent tester (a model). After a power loss, the shard had no primary.

**Cause.** Every instance starts as a standby, which refuses a limit below that of its control file. The agent raised the limit in `postgresql.conf`, which `postgresql.auto.conf` overrides.

**Fix.** The agent raises such a limit on the postmaster's command line. As with the configuration file, a limit of a replicated shard cannot be lowered.

**Cost.** None.

**Test:** `failover/alter-system-leaves-shard-without-primary`.
