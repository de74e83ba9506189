# A later login read an outdated shard

Found by an independent tester (a model).

**How it showed.** A member of the application's role, created after the first cut, read the old shard through `cutover` and `retire`, and no status named it.
After an upgrade, one such role also kept the direct sessions of all other roles open.

**Cause.** Only the first cut waited for the denial. The leader's repetition logged the error for a role that only a superuser can deny, and skipped the ending of sessions. It also visited a retired shard only once.

**Fix.** Every cut of a cutover, and the retirement, wait for the denial, with the remedy in the status. The leader ends the direct sessions whether or not it can deny each login, and visits retired shards every 5 s too.
A second tester found that the sessions of a role that had since lost `LOGIN` were never ended. They now count too.

**Not fixed.** A source that keeps serving after a partial move denies no role that is created after the retirement.

**Not possible.** Without a superuser, a member of a role that the routers use keeps its login until the operator runs the remedy. The leader ends its sessions every 5 s.

**Cost.** Three catalog queries on each owner before a cut, outside its write pause, and one connection to each server of a retired shard every 5 s. None for reads and writes.

**Tests:** `later-member-role-reads-outdated-shard`, `upgrade-keeps-direct-sessions-beside-member-role`, `role-created-after-retirement-reads-old-shard`, `session-of-nologin-role-reads-outdated-shard`.
