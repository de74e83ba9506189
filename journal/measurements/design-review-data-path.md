# Design review: data path, orchestration, tests and benchmarks

About 30,000 lines were written in parallel after dfb55b3. A model that had written none of them reviewed the data path, the
orchestration packages, `test/` and `bench/`. The query path has its own review.

## Method

All files were scanned by tools: a search for repeated runs of 5 or more lines, `deadcode` with and without `-test`, and a pass over
the syntax trees for long functions, functions of one name in several packages, identifiers with one occurrence, the first word of each
function name, and tests without an assertion. The files that these pointed to were read, with most of the largest ones: about a tenth of the lines.
Every hunk since dfb55b3 that changes or removes a line of an existing test was read.

## Changed

| Finding | Change |
|---|---|
| Seven benchmark commands repeated signal handling and exit; four repeated the cluster flags, three the JSON file | `bench/internal/benchcmd`. `bench/lookup` and `bench/router` gain `--up-argument` |
| Five of them handled SIGHUP, which undoes `nohup`; the other two did not handle it | `harness.NotifyInterrupt` handles it unless it is ignored |
| Four `TestMain` functions built the binary | `harness.RunWithBinary` |
| `test/faults` had a copy of `rpc.FetchJSON`, and `test/harness` one of `process.ReadParentPID` | Deleted |
| Two tests had the same in-memory `UpdateMap` | `shardmaptest.ApplyUpdate` |
| `cutover` exported the general `RunOnShards`, and two callers used it only to discard its error | `internal/fanout` |
| Progress and capacity each had a loop over the agents with its own mutex | `workflow.callAgents` |
| Seven places listed the shards of both layouts, two of them as named helpers | `Map.ListShards` |
| The ticket worker and the watchdog had the same prologue | `connectWhen` |
| Four waits ignored their context, and four were a hand-written `select` | `timeutil.Sleep` |
| `runOnLookupShards` only converted a function type; `fence` had two names for SQLSTATE 42P01 | Deleted |
| The comment that lists the objects of the fence's lock class lacked -7 and -8, so a new one could have collided | `fence/schema.sql` lists all |
| `source/backfill.go` had three jobs | `backfill.go` (snapshots and order), `tablecopy.go`, `rowsplitter.go` |
| `workflow/prepare.go` also waited for the streams; `command.go` also planned, started and cleaned up | `catchup.go`, `start.go`, `cleanup.go` |
| `mover/workers.go` had the general restart loop; `target/control.go` had the commit queue | `restart.go`, `controlqueue.go` |
| `preflight.CreatePlan`, the longest function at 62 lines, mixed checks with placement | `checkMove` |

No file in this half had over 350 lines. `deadcode -test` reports nothing, and without `-test` only test support.
The search for non-technical names and for comments that keep a diary found nothing to change.

## Edits of existing tests

| Test | Verdict |
|---|---|
| `TestWorkflow_VerifiesAValueThatMovesBetweenSnapshots` waits for a session with a snapshot, where it matched a query text | As strict. With the parked rows left out of the scan, it failed 3 of 3 runs |
| `TestWorkflow_KeepsACompleteKeylessCopyAfterARestart` waits for all blocks of the keyless table | Stricter: the old condition holds as soon as the blocks after any table's end are recorded. With a complete copy treated as interrupted, it failed 3 of 3 runs |
| `TestController_AssignRates` | **Weakened.** It lost the disk that saturates abruptly, with its 40 ms baseline, and the latency that grows at any rate. Both are back with their tolerances, and pass. The second grows more slowly, because the simulation has 100 times the probes. The tolerance of 5% for a harmless reader, once 1%, is the 4% of quiet intervals |
| `TestPlan_CheckCapacity` required over 7 s, where it had required over 20 s | **Weakened.** 7 s is the model's constant term, so no input could fail. It now requires 9.3 ± 0.5 s, derived from the model's rates |
| `TestDecider_WinnerHasAcknowledgedCommits`, the differential generator, the dead postmaster's test | Stricter |
| `failover/testdata/stale_standby.txt` marks two votes `same-disk` | Follows a stricter rule, which `recent_disk.txt` covers |
| Refusals of DDL, cross-shard writes and split inserts in the router's and the planner's tests | They became features. Each case now asserts the success or a remaining refusal, and the deadlock case is in `commit_test.go` |
| The audit and the differential test pass `--allow-broken-traffic` | Needed, since they send statements that a move refuses. The answers are checked as before |

## Left alone

| Finding | Reason |
|---|---|
| `bootstrap`, `attach`, `maintenance` and `migration` have their own loops over shards | Each has another policy: a limit and durable commits, all errors joined, started shards finish, a retry while pending. One function would need four options |
| `workflow` and `twophase` each have a `runOnPrimary` | One caches connections for the cut; the other needs a new one, as any role, which it may hijack |
| About eight places combine `WithLogin` and `FormatPrimaryAddress` | One line each, and a helper would make `postgres` or `shardmap` import the other |
| `time.Sleep` in `source/release.go`, `target/controlqueue.go` and `api/overview.go` | The first two last at most 20 and 250 ms, and the next statement sees the context. The last outlives its request on purpose |
| The lock keys are literals in Go and in embedded SQL | Constants would cover only the Go half |
| Three measurements of CPU time in `bench/router`, `test/experiment` and `test/deployment/worker` | They attribute processes differently: by parent, by the cluster's status, by name |
| `test/checker` repeats a loop over shards | It may share no code with the product |
| Four fixtures have their own `waitUntil` | Each is a few lines around its fixture's own context and timeout |
| Only its test calls `history.Load` | It is the only reader of the files that `--history` writes |
| `agent.Run` and `controller.Run` begin alike | Two calls, into different structures |
| `internal/mover` has no tests of its own | The tests of `internal/workflow` run it in process |
