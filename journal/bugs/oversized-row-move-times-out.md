# The refusal of an oversized row move took over a minute

Found by CI, once: `TestRun_RowMovesMatchOneServer/the_size_limit_names_the_cause` reached its 60 s timeout under the race detector. It usually takes 3 to 8 s.

**The cause is not established.** No stacks were kept, and it did not repeat:

| Guess | Experiment | Result |
|---|---|---|
| The cancellation of the abandoned reply hangs | 195 runs in which it began after 0 to 20 ms | All under 6 s |
| The earlier subtests change a plan, or other tests interfere | The whole package with 8 parallel tests, on a busy machine | 8 s |
| A timeout repeats the work on a slow machine | 40, 25 and 15% of one core | 8, 13 and 22 s, so the time is linear |

What remains likely is slow page faults. The subtest had 0.6 million, because the router received 64 MiB before it refused, and allocated 410 MB for them.
On a virtual machine that returns free pages to its host, each fault can reach the host.

**Fix.** `end_departures` refuses by the stored lengths, before it reads any row. The router's own limit remains for rows from several shards. `tryExecute` now prints the goroutines before its timeout.

**Cost.** One more query on `departed_row` in each row move.

**Test:** that subtest, unchanged.
