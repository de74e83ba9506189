# A changed host address left a shard without a reachable primary

Found by an independent tester (a model).

**How it showed.** An agent was restarted with another address while the machine kept the former one. No client reached the primary, and no election started.

**Cause.** The agent adopted the running postmaster, which listened on the former address. The standbys still received its WAL.

**Fix.** The agent kills an adopted postmaster whose `postmaster.pid` names another host. A standby restarts, and a primary starts an election.

**Cost.** One failover for each primary of that host.

**Test:** `changed-host-address-leaves-shard-without-primary`.
