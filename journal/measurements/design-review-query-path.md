# Design review of the query path, the commands and the manual

Two-phase commit, row moves, lookups, hints, migrations, batched reads, fairness, the drain, the shadow report and switchovers were added to the router
at the same time. This review was made by a model that had written none of them.

It read `router`, `pool`, `shadow`, `rpc`, `scram`, `cmd/pgrekey`, the new files and the routing of `sqlroute`, and `docs/`. The rest of `sqlroute` and `postgres`, and `pgwire`, `copyformat`, `oidmap`,
`catalog`, `keyspace` and `config`, were checked only by tools: a clone detector, `deadcode`, and searches for unused exports, long functions and tests without an assertion.
The clone detector found only import blocks and struct shapes. Every real repetition was under its six lines, and was found by reading.

## Bugs where two features meet

| Finding | Fix |
|---|---|
| A switchover waits for the connections in use, and admits only requests marked `IsInTransaction`. Two of the four places that build a session's pool request did not set it, and none counted an advisory lock. So a `SET` or an advisory lock after a write, and any statement after an advisory lock, were held by the switchover that waited for their session, until its attempt failed. No answer was wrong. | `session.acquireConnection` builds every such request. All three cases of `TestRun_SwitchoverLetsOpenTransactionsFinish` failed before. |
| The drain set `serverClosing` at each poll, so it could also refuse a marked request for a moment, which cost a retry. Found by reading, not reproduced. | It does so only after it has seen the server unused. |
| The metrics classified a request by its portal, which `COMMIT` closes. A commit in the extended protocol counted as `other`, and was missing from the write latency. | The session keeps the kind. `TestRun_CountsACommitAsAWriteInBothProtocols` failed before. |
| A draining router reported the status "failed" after a simple query such as `BEGIN; UPDATE ...; COMMIT; SELECT ...`, although the write had committed. | Only a request of one statement gets that status. `TestRun_DrainReportsNoFailureAfterACommit` failed before. |
| The hint for a misplaced row advised a delete and an insert in separate transactions, which is not atomic, and needless since rows move. | It names what works now. |

Read without a finding: batched reads against lookups, hints, row moves and migrations; hints against split inserts, row moves and reference writes; savepoints against lookup entries and migrations.

## Repetition

| Written more than once | Now |
|---|---|
| Replaying a transaction on a shard that joins it | `queueReplay` |
| Registering a participant, relaying a commit's notices | `addParticipant`, `relayNotices` |
| Planning the statement of a simple query or of `COPY TO` | `createSimpleStatement` |
| The test for a transaction of one statement (4 times), the client's part of the parameter types (3) | `isSingleStatement`, `getClientParameterTypes` |
| Quoting a literal; the error and the routine name of a canceled replication wait | Those of `postgres` |
| The layouts that can own a range | `listOwningLayouts` |
| SQLSTATE constants in five files of `router` and two of `sqlroute` | One list in each |
| Two functions that add the cluster flags; creating the API client (4), printing JSON (2, and twice through a dummy `reshardInvocation`), parsing `--key` (3) | One each |

## Files, dead code, imports

- No file or test file had over 400 lines, and no function over 60. Two files had two jobs: `batch.go` left `participant.go`, and `migrationclient.go` left `migration.go`.
  Five functions moved to the file of their subject, and two files of one method joined `pool/connection.go`.
- `deadcode` found nothing unreachable in the product. One constant served only a test, and moved there.
- The lint rule for the router covered only its direct imports, and the router now reaches about 30 packages, among them `preflight` through `migration`.
  The rule now lists the packages that are exempt, so it covers indirect imports and any new package. Rules for the data path, the packages without I/O, Prometheus and cobra are new.
  Each of the five new or changed rules was shown to fire on a forbidden import.

## The manual

Statements that had become false: the schema cannot change during a move; partitions cannot be added during one; a new sequence has overlapping intervals; the router never knows a password (it does for attached shards);
only two advisory lock classes are reserved; `SELECT INTO` can be run on every shard. The audit log's list of commands and the package tables were incomplete.
The limit of parameters and the table of streams were each described twice. A script checked every link, anchor, path and test name.

## Left alone

| Finding | Why |
|---|---|
| A session whose only connection is a suspended read portal is held by a switchover like a new one | The attempt fails and is repeated, as for any long query. |
| "Step" means a statement of a batch in `batch.go`, and a part of a row move or a reference write in `step.go` | Each file defines its use. |
| `warmup.go` and `shadow.BuildStages` both build maps with the even or the odd ranges moved | One copies the running move and needs four patterns; the other invents a move. |
| Three samplers of statements: the shadow report, the warm-up and the metrics | They differ in key, lifetime and cost on the hot path. |
| `workflow` imports `router` for `SimulateTransaction` | `explain` then has the router's own rules instead of a copy. |
| `router` imports `preflight` | A migration must refuse what a plan refuses. |
| `encodeArray` beside `pgtype`'s encoder | It is on the path of every lookup, and needs no type map. |
| `session` has the state of every feature | Each feature's logic is in its own file, and the fields avoid allocations. |
| Methods with a bare verb, such as `flush` and `release` | The receiver is the noun. |
