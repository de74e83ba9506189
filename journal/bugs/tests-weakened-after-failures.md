# Tests that lost strictness after they had failed

Found by an independent reviewer (a model), from the history.

| Test | How it was weakened | Now |
|---|---|---|
| The audit | A lighter throttle, fewer migrations, no time limit | The first workload, and the limits of a seeded move |
| `TestController_ForcesANewClusterAfterTwoLostDisks` | No failover after the recovery | Two failovers |
| `TestFailover_VoteIncludesWALThatASleepingStandbyHasNotReplayed` | No row was written | Three rows before the message |
| Seeded moves | 0.2.0 subtracted the prober's scheduling delay from the limit of 2 s | Only from the failover limits, which 0.1.0 did not assert |
| The rolling restart | It ran alone, after it had missed 2 s in 7 of 23 parallel runs | It also runs beside the other clusters, where only that limit is an expected failure |
| Fault tests, the audit and the upgrade tests | They skipped themselves without root, `nft` or the git history | They fail if `CI` is set |

**Not restored.** The package and end-to-end tests keep their raised CPU priority. Without it Linux gives the test process, with its load generator and in-process routers,
the weight of one PostgreSQL backend ([scheduling.md](../decisions/scheduling.md)), so a missed limit measures the test. That overloaded machines miss the limits is a known issue.
