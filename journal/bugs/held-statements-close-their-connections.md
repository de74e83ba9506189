# Statements behind a prepared row move closed a connection at each retry

**Found by** CI, in `TestMove_SeededFaults/seed_2`. 0.3.0 has it too.

**Symptom.** A primary that coordinated two row moves was killed during `retire`. Five writes on several shards waited 1.3 to 1.9 s, against 1 s.
The other shards' logs showed a closed connection after most `PR002` errors, and about 150 new processes per second during the election.

**Cause.** A fan-out that meets a prepared row move is repeated under a commit hold, every 20 ms or sooner. Its batch fails before the step that releases the hold,
and the router then closed the connection to release the session locks. The new backends competed with the election for cores.
[The resolver's scan interval](resolver-waits-after-failover.md) is the second cause of that failure.

**Fix.** The pool resets the session, which releases the locks. It still closes a connection that it cannot reset.

**Test.** `TestRun_StatementHeldByAPreparedRowMoveKeepsItsConnections`. The fault test is unchanged.

**What the two fixes do not change.** The election itself took 0.9 s in that run, beside three other clusters on 32 busy cores.
`bench faults --kinds kill-primary --moves 15 --parallel 3` on 18 saturated cores, once each, gave:

| | Before | After |
|---|---|---|
| Connections closed just after an error | 162 | 0 |
| Longest insert for each crash, median | 486 ms | 542 ms |
| Crashes with an insert over 1 s | 2 of 75 | 3 of 70 |

Every step of the slow elections was two to five times slower than in the fast ones, with no single wait. The README lists overloaded machines as a known issue, and the fault test can still fail on one.
