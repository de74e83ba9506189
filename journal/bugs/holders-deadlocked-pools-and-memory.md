# Sessions that held a connection or memory deadlocked the pools

**Found by** independent testers, which were models.

**Symptom.** With more clients than a pool has connections, a router served nothing for 10 s, and the clients got `53300`. It took a portal and an update, four long transactions on two shards, an advisory lock and a write, a reference write, or statements of 1 MB.

**Cause.** Each session waited for a connection while it held something. The reserve that should end such waits applied only to pinned transactions, and its four tokens could be kept by sessions that did not finish.

**Fix.** [One rule for all holders](../decisions/connection-holders.md). The tokens and the auxiliary connections are deleted. A point read or a write that holds nothing pays a few comparisons.

**Tests:** `open-portals-deadlock-pool`, `four-long-transactions-deadlock-pools`, `advisory-locks-and-writes-deadlock-pools`, `reference-writes-deadlock-pools`, `large-statements-deadlock-memory-and-pool`, `TestAdmission_StalledHoldersExceedTheLimitOldestFirst`, `TestBudget_ServesAccountsWithPriorityFirst`.
