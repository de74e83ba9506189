# Audit of the promises

A language model that had written none of the code did this audit. No person has reviewed it.
It listed the promises ([guarantees.md](../../docs/guarantees.md)), read the move, the failover and the router for interleavings that break them,
and recorded client histories during faults with its own client and checker (`test/audit`). It shares the cluster harness and the fault primitives with the other tests.
It did not read the SQL analysis, preflight or the deployment code, and of attached shards it read only the monitor.

## Findings

| | Promise | What happened | Found by | Fix |
|---|---|---|---|---|
| 1 | P2 | After `kill -9` of the postmaster alone, a backend that waited for its standbys made its commit visible. Another backend returned the row under a valid lease, and the failover lost it. | Reading; reproduced 2 of 2 times with a stopped backend | The agent holds the postmaster's death pipe open until it has killed the backends. |
| 2 | P2 | An `UPDATE` on several ranges waited for one row while the range of another was cut and rolled back. The stream replaced that row, and the statement skipped it: `UPDATE 1` instead of 2. | Reading; reproduced | The statement's filter locks each row's range, at the router's epoch, before the row. |
| 3 | P2 | An insert got 23505 for a value that the same client had deleted: 35 times in 129,000 operations. | Histories | The fence's check of follower rows, which was being written at the time. |
| 4 | P2 | That check missed a follower row that a stream had not committed yet: once in 62,000 operations, during a resynchronization. | Histories; reproduced | The router repeats the statement. Later, a barrier before it ([follower-rows-in-unique-checks.md](../decisions/follower-rows-in-unique-checks.md)). |
| 5 | No operator | A leader that was paused while it ended one move dropped the streams of the next, which then never finished. | Reading; reproduced | `fence.RunExclusively` checks the shard's epoch and ends the session of an unfinished step. |
| 6 | No operator | Verification reported a difference when a unique value moved between the snapshots of two sources, because one row was parked. | Reading; reproduced | Verification counts parked rows, which was being written at the time. |
| 7 | No operator | The replaced agent of an attached shard, cut off from the controllers, ended its successor's sessions at each restart. | Reading; reproduced | It confirms its assignment by a linearizable read first. |
| 8 | Availability | A controller or agent that was paused inside a DDL transaction kept its table lock for as long. | Reading; the test was run only with the fix | `idle_in_transaction_session_timeout` of 1.5 s. |
| 9 | Cleanup | A standby that is promoted before it has dropped its copy of an ended move's slot keeps that slot for good. | Reading; the test creates the slot by hand, and no history showed it | The agent drops such slots once in each term. |

Options for finding 1:

| Option | Verdict |
|---|---|
| Check the postmaster's liveness in every read | SQL offers that only through a wait of at least 1 ms. |
| Let the election wait for the old primary's vote | It adds crash recovery to every failover, and a lost disk defeats it. |
| The router peeks for the backend's FATAL after each reply | The FATAL can follow at any later time. |
| Hold the pipe | Chosen, and [replaced later](../decisions/postmaster-death.md). It costs nothing per statement. It needs a live agent, and while the agent is paused the orphaned backends keep serving and no election starts. |

For finding 2, repeating the assertion after the statement would also work, but back-to-back cuts of unrelated ranges would then starve a slow statement.

## Suspicions that proved wrong

One was tried; the others were refuted by reading the code against PostgreSQL's behavior.

| Suspicion | Why not |
|---|---|
| Overlapping transactions of 0.3 s starve the DDL's lock timeout of 100 ms (tried, 3 runs) | A failed attempt queues the clients and so aligns them. Longer ones could still starve it, and the timeout now grows. |
| `client_connection_check_interval` or a closed socket ends a wait for the standbys | That wait checks only for a cancel, a termination and the postmaster's death. The last one is finding 1. |
| A resynchronization omits a range that is closed in its snapshot, and the cut then aborts | A range closes only after its drain, so its follower rows are exact. |
| A multi-shard read sees a row twice when its key changes across a cut | The shard that gained a range refuses the read's epoch. |
| A standby with a stale view acknowledges commits of an unpublished winner | Every later quorum includes one of the two, on the higher timeline. |
| A router with a stale map reads from the old primary after it restarts as a standby | Its heartbeat fails there. |
| A delayed request of an earlier reader advances a watermark past a change | An empty request claims only an interval without changes, and is checked for continuity. |
| Counting the lease from the voters' last WAL ends it early | Every committed heartbeat is in the WAL that a voter already had. |

The audit's own mistake: its first run counted deadlocks as violations, but its transfers lock rows in random order.

## Histories

One virtual machine at a load average of 100 to 200 from other work, so the times say little. Every command of every run finished unaided.

| Seed | PostgreSQL | Code | Moves (aborted) | Faults | Operations | Violations |
|---|---|---|---|---|---|---|
| 1 | 18 | Before all fixes | 4 (3) | 29 | 24,875 | 5 of finding 3 |
| 2 | 18 | Before the fixes of 1, 3, 4, 6 and 7 | 11 (6) | 52 | 62,485 | 15 of finding 3 |
| 3 | 18 | Before the fix of 3, and **with the read lease removed** | 6 (3) | 34 | 42,066 | 15 of finding 3, and 4 stale reads, which shows that the audit detects them |
| 4 | 18 | Before the fix of 4 | 11 (4) | 64 | 67,854 | None |
| 5 | 15 | Before the fix of 4 | 9 (4) | 55 | 61,745 | 1 of finding 4 |
| 6 | 18 | All fixes (634ebc3) | 21 (12) | 93 | 119,417 | None |
| 7 | 15 | All fixes (634ebc3) | 22 (11) | 90 | 127,097 | None |
| 8 | 18 | 9018d4b | 10 (7) | 57 | 81,565 | None |

The default run of one move took 64 s on 2 cores.

The histories found two of the nine defects. The others need a pause at one particular point, or an attached shard, so random faults are no substitute for reading the code.
The audit injects one fault at a time, moves about 3 MB, and does not cut power.

## Second audit: transactions, lookups, migrations and switchovers

Another language model that had written none of the code extended the clients and the checker.

| Promise | Clients | Check |
|---|---|---|
| A cross-shard commit is atomic, and visible when acknowledged | Increments of both rows of a pair, in one statement or two | Each row is linearizable; both are equal under `FOR SHARE` and at the end; nothing stays prepared |
| A row whose key changes is seen once | Key updates with a cascade, and of 200 rows at once | No missing or duplicated row, and no `0A000` any more |
| Reference copies are equal | Increments, and reads on a random shard | No read is older than an acknowledged write; equal copies at the end |
| A lookup misses no row, and a hint is a predicate | Rows with keys that are new each time, read by each key, a hint or `--lookup` | The client's own sequence |
| A migration commits everywhere or nowhere | `ADD COLUMN` with an insert | Columns and versions agree on all shards; every row has the default |
| Batched reads, parallel apply, new snapshots | 20 synchronized readers; updates of 1,600 rows; a backfill at 400 kB/s with snapshots of 1 s | The same checks. Nothing counts how often these paths ran. |
| Switchovers and elections | Switchovers, also with a kill; a paused, killed or wiped standby, and then a killed primary | The same checks, and no `08007` within an undisturbed switchover |

Not covered: other DDL, `COPY`, advisory locks, rolling restarts, host replacement, attached shards, and other errors during a switchover.

| | Promise | What happened | Fix |
|---|---|---|---|
| 10 | P2 | Between cuts, a statement that used a lookup missed a row whose key was being updated: a `FOR SHARE` (seed 108), and an `UPDATE` that changed one row of two (109). The repeated lookup compared the new shards of all entries, while the route uses only those of moved ranges. | Both use `SelectLookupRanges`. The test reproduces a missed row; that it explains both histories is inferred. |
| 11 | Key updates | A cut between the `DELETE` and the `UPDATE` of a row move left more rows that had to leave, and the client got `0A000`. The test uses a concurrent insert instead of the cut. | That `UPDATE` moves them in another round. |
| 12 | No operator | `start` was refused for different schemas while a migration was committing. | The plan is repeated. |
| 13 | Errors | A migration got `57P01` with severity `ERROR` during a switchover. | A `FATAL` becomes `40001`. No test: a backend that terminates itself in the DDL already gave `40001`. |

### A false unique violation

In seed 109, one client got `23505` on `names_pkey` twice within 1.3 s, for a name that only it used. The index lacks both keys and had a lookup index.
Operation 71062 inserted the name 9 ms after its `DELETE` had returned, during back-to-back cuts. Operation 71634 changed its keys 18 ms after another such change, during a rollback.
Neither had an effect, and no other run showed it. The first suspect, `classifyConflict`, was a wrong guess.

Both errors followed a switchover of one shard and then the crash of its new primary. The tickets for a barrier are two sequences, and PostgreSQL logs a sequence 32 values ahead.
The new primary's agent confirmed those values. The old primary had stopped cleanly, so it kept its lower count and replayed the confirmation, and once it was promoted again its next 32 tickets passed without a barrier.
Two plain servers reproduce that: ticket 2 against 33 confirmed. A writer now skips the tickets that were confirmed before it asked (`TestWorkflow_TicketIsNotConfirmedInAdvance`, which failed before).
That this caused the two errors is inferred from the order of the faults, because that shard's logs were gone.

### Runs

A shared machine at a load average of up to 110. Seed 1 is the default; the others were new.

| Seed | PostgreSQL | Code | Seconds | Moves | Faults | Operations | Findings |
|---|---|---|---|---|---|---|---|
| 101 | 18 | d8b371f | 252 | 1 | 61 | 104,597 | None; the throttle was reset by hand |
| 102 | 18 | d8b371f | 160 | 1 | 37 | 51,928 | None |
| 103 | 15 | d8b371f | 205 | 1 | | | Interrupted in its first cutover, and not checked |
| 1 | 18 | 729230d | 115 | 1 | 22 | 40,501 | None |
| 1 | 18 | 8b00a56 | 35 | 1 | 4 | 11,306 | None |
| 104 | 18 | 729230d | 177 | 3 | 37 | 63,304 | 11 |
| 105 | 18 | 729230d | 338 | 3 | 71 | 115,966 | 11 |
| 106 | 15 | 729230d | 16 | 0 | 0 | 525 | 12 |
| 107 | 15 | 8b00a56 | 260 | 4 | 51 | 88,275 | 11 |
| 108 | 18 | 8b00a56 | 285 | 3 | 59 | 88,078 | 10, 13 |
| 109 | 18 | 5251bea | 278 | 4 | 55 | 91,209 | 10, and the false unique violation |
| 110 | 15 | 5251bea | 345 | 2 | 71 | 120,959 | None |
| 111 | 18 | 5251bea | 228 | 2 | 44 | 74,053 | None |
| 112 | 18 | 97bf755 | 81 | 1 | 18 | 44,619 | None |
| 113 | 18 | 97bf755 | 85 | 2 | 17 | 39,184 | None |
| 114 | 18 | 97bf755 | 119 | 1 | 31 | 52,624 | None |

The rows before 5251bea name the commit of the audit's code; the runs preceded a rebase.

The first workload throttled the whole move and tried a migration every 4 s. Every fault and migration restarts a verification, so the cutovers of seeds 101 and 103 waited for over 150 s.
The workload now throttles only the first backfill and tries one every 10 s. The default run has one round of cuts instead of three, to stay below a minute.

Also seen, and not changed: a switchover was often refused while a stream was being copied again, probably because transactions waited for its barrier.
The warm-up logs an error on the shard for each statement with `FOR UPDATE` or `FOR SHARE`.

## Third audit: the release

A third language model that had written none of the code repeated the audit with new seeds, and then wrote the fixes below. Nobody else has reviewed them.
From seed 301 on, clients also send `COPY FROM` (each line is stored once, or none is) and `SELECT nextval` (no value is issued twice), and a controller's fault can overlap a killed leader or primary.
The checker had taken a reply that the client cannot decode for a lost connection; that is now a violation.

| | Promise | What happened | Fix |
|---|---|---|---|
| 14 | P2 | An `UPDATE` skipped a row whose key another transaction was changing, in 4 of the 42 runs before the fix. A cut between that row's `DELETE` and `INSERT` returned it to its own shard, which recorded no tag. A test reproduces that; the histories fit it by their times. | The shard is its own peer ([row-moves.md](../decisions/row-moves.md#a-cut-during-a-row-move)). |
| 15 | P2 | The same if the row leaves for a shard that gained its range after the statement was routed. Found by reading, and reproduced. | Tags have the map epoch. |
| 16 | Key updates | A key update of 200 rows overlapped five cuts, used up its four rounds and got `0A000`. | A round during which the map changed is not bounded. |
| 17 | Errors | A migration got `42501`, `no script is approved`, instead of `40001`, and had no effect. Its router had been partitioned. Probably its administrator's connections stayed on two deposed primaries. | A missing approval aborts the migration with `40001`. The failover itself was not reproduced. |
| 18 | No operator | With a fault every 4 s, a command did not finish in 5 minutes, so those histories were not checked. Three were backfills on PostgreSQL 15, where each failover loses the slot; one was a verification on an overloaded machine, which faults and migrations kept restarting. | **None.** guarantees.md now states the assumption about the slot. |
| 19 | Errors | A write to a reference table got `22P02`, `malformed record literal`, and had no effect. Probably a migration added a column between the write on the first shard and that on the copies. | A copy locks the table and compares its column names with the leader's; a difference gives `40001`. Rows are positional text, so equal counts could also have exchanged values. `TestRun_ReferenceWriteRefusesACopyWithOtherColumns` alters a copy directly; how that run's copies came to differ is not known. |

Also seen, and not changed: a new slot waits for transactions that in turn wait for that stream's barrier. That probably explains resynchronizations of up to a minute, and successful operations of up to 17 s.

Not covered: the time limits (P4), power loss, full disks, clock steps, attached shards, privileges, authentication, downstream consumers, rolling restarts, other DDL,
`controller trust-disk` and `--force-new-cluster`. P3 is checked only through the histories and the closed layout's refusal of a write. A client's timeout of 30 s counts as an unknown outcome.

Each run had an 8-core virtual machine. Consecutive series overlapped there, at load averages of up to 65. Moves count those that began.

| Seed | PostgreSQL | Code | Moves (aborted) | Faults | Operations | Findings |
|---|---|---|---|---|---|---|
| 201 | 18 | 56a157f | 2 (1) | 76 | 121,664 | None |
| 202 | 18 | 56a157f | 3 (1) | 65 | 117,121 | None |
| 203 | 18 | 56a157f | 3 (1) | 58 | 113,474 | 14 |
| 204 | 18 | 56a157f | 2 (1) | 110 | 193,455 | 18 |
| 205 | 18 | 56a157f | 1 (1) | 42 | 69,800 | None |
| 206 | 15 | 56a157f | 1 (0) | 39 | 72,361 | None |
| 207 | 15 | 56a157f | 1 (0) | 46 | 95,152 | None |
| 208 | 18 | 56a157f | 3 (2) | 58 | 124,579 | None |
| 209 | 18 | 56a157f | 2 (1) | 56 | 98,368 | None |
| 210 | 18 | 56a157f | 2 (1) | 48 | 101,373 | None |
| 211 | 18 | 56a157f | 2 (0) | 49 | 85,431 | None |
| 212 | 18 | 56a157f | 2 (0) | 70 | 125,590 | 14 |
| 213 | 15 | 56a157f | 2 (0) | 59 | 118,278 | None |
| 214 | 15 | 56a157f | 3 (2) | 53 | 110,725 | None |
| 301 | 18 | 56a157f | 2 (1) | 60 | 125,260 | None |
| 302 | 18 | 56a157f | 1 (0) | 30 | 55,916 | None |
| 303 | 18 | 56a157f | 1 (0) | 73 | 130,358 | None |
| 304 | 18 | 56a157f | 1 (1) | 33 | 62,111 | None |
| 305 | 18 | 56a157f | 1 (0) | 48 | 84,576 | None |
| 306 | 15 | 56a157f | 2 (0) | 90 | 219,655 | 18 |
| 307 | 15 | 56a157f | 1 (1) | 32 | 67,629 | None |
| 308 | 18 | 56a157f | 2 (2) | 63 | 148,271 | None |
| 309 | 18 | 56a157f | 2 (2) | 44 | 89,442 | None |
| 310 | 18 | 56a157f | 1 (0) | 34 | 63,599 | None |
| 311 | 18 | 56a157f | 2 (1) | 34 | 72,781 | None |
| 312 | 18 | 56a157f | 1 (1) | 37 | 69,358 | None |
| 313 | 15 | 56a157f | 1 (1) | 68 | 124,699 | None |
| 314 | 15 | 56a157f | 1 (1) | 38 | 65,567 | None |
| 401 | 18 | 56a157f | 1 (1) | 29 | 67,831 | None |
| 402 | 18 | 56a157f | 1 (0) | 18 | 52,246 | None |
| 403 | 18 | 56a157f | 1 (1) | 23 | 44,066 | None |
| 404 | 18 | 56a157f | 1 (0) | 45 | 69,735 | None |
| 405 | 18 | 56a157f | 1 (0) | 51 | 98,903 | 14 |
| 406 | 15 | 56a157f | 2 (1) | 28 | 59,219 | None |
| 407 | 15 | 56a157f | 2 (2) | 74 | 159,455 | None |
| 408 | 18 | 56a157f | 1 (0) | 21 | 53,181 | None |
| 409 | 18 | 56a157f | 1 (1) | 19 | 50,522 | 14 |
| 410 | 18 | 56a157f | 1 (0) | 29 | 64,387 | None |
| 411 | 18 | 56a157f | 1 (1) | 12 | 40,422 | None |
| 412 | 18 | 56a157f | 1 (0) | 38 | 76,474 | None |
| 413 | 15 | 56a157f | 1 (0) | 69 | 174,649 | 18 |
| 414 | 15 | 56a157f | 1 (1) | 24 | 54,674 | None |
| 501 | 18 | 7052c60 with the fix of 14 and 15 | 1 (1) | 30 | 62,914 | None |
| 502 | 18 | 7052c60 with the fix of 14 and 15 | 2 (0) | 64 | 126,721 | None |
| 503 | 18 | 7052c60 with the fix of 14 and 15 | 2 (1) | 51 | 101,873 | None |
| 504 | 18 | 7052c60 with the fix of 14 and 15 | 1 (1) | 27 | 44,802 | None |
| 505 | 18 | 7052c60 with the fix of 14 and 15 | 1 (0) | 24 | 47,685 | None |
| 506 | 15 | 7052c60 with the fix of 14 and 15 | 1 (1) | 30 | 48,071 | None |
| 507 | 15 | 7052c60 with the fix of 14 and 15 | 1 (0) | 38 | 73,142 | None |
| 508 | 18 | 7052c60 with the fix of 14 and 15 | 3 (1) | 48 | 104,294 | None |
| 509 | 18 | 7052c60 with the fix of 14 and 15 | 1 (0) | 33 | 73,418 | None |
| 510 | 18 | 7052c60 with the fix of 14 and 15 | 2 (0) | 44 | 93,237 | None |
| 511 | 18 | 7052c60 with the fix of 14 and 15 | 2 (1) | 31 | 70,018 | 16 |
| 512 | 18 | 7052c60 with the fix of 14 and 15 | 2 (0) | 30 | 65,153 | None |
| 513 | 15 | 7052c60 with the fix of 14 and 15 | 1 (1) | 26 | 51,181 | None |
| 514 | 15 | 7052c60 with the fix of 14 and 15 | 1 (0) | 73 | 193,841 | 18 |
| 601 | 18 | 3b2698f | 2 (2) | 80 | 198,528 | None |
| 602 | 18 | 3b2698f | 1 (1) | 52 | 85,915 | None |
| 603 | 18 | 3b2698f | 2 (1) | 55 | 100,823 | None |
| 604 | 18 | 3b2698f | 1 (1) | 52 | 103,149 | None |
| 605 | 18 | 3b2698f | 2 (2) | 36 | 79,622 | None |
| 606 | 15 | 3b2698f | 1 (1) | 71 | 156,653 | 17 |
| 607 | 15 | 3b2698f | 2 (2) | 41 | 99,546 | None |
| 608 | 18 | 3b2698f | 2 (2) | 30 | 75,084 | None |
| 609 | 18 | 3b2698f | 2 (1) | 37 | 94,060 | None |
| 610 | 18 | 3b2698f | 2 (0) | 44 | 96,166 | None |
| 611 | 18 | 3b2698f | 2 (0) | 54 | 129,997 | None |
| 612 | 18 | 3b2698f | 2 (1) | 48 | 104,060 | None |
| 613 | 15 | 3b2698f | 2 (2) | 59 | 128,796 | None |
| 614 | 15 | 3b2698f | 2 (1) | 34 | 75,354 | None |
| 615 | 18 | 3b2698f | 1 (0) | 50 | 102,213 | None |
| 616 | 18 | 3b2698f | 2 (2) | 41 | 93,469 | None |
| 617 | 18 | 3b2698f | 3 (0) | 68 | 147,589 | None |
| 618 | 18 | 3b2698f | 2 (0) | 40 | 83,969 | None |
| 619 | 18 | 3b2698f | 2 (1) | 57 | 117,921 | None |
| 620 | 15 | 3b2698f | 1 (1) | 48 | 106,282 | None |
| 621 | 15 | 3b2698f | 2 (1) | 38 | 90,792 | None |
| 622 | 18 | 3b2698f | 2 (0) | 35 | 82,197 | None |
| 623 | 18 | 3b2698f | 2 (0) | 53 | 131,340 | None |
| 624 | 18 | 3b2698f | 2 (1) | 53 | 109,039 | None |
| 701 | 18 | 1961365 | 1 (1) | 38 | 75,062 | None |
| 702 | 18 | 1961365 | 2 (1) | 25 | 61,668 | None |
| 703 | 18 | 1961365 | 2 (2) | 75 | 136,788 | None |
| 704 | 18 | 1961365 | 1 (0) | 58 | 100,437 | 19 |
| 705 | 18 | 1961365 | 2 (1) | 43 | 99,746 | None |
| 706 | 15 | 1961365 | 1 (0) | 29 | 54,132 | None |
| 707 | 15 | 1961365 | 1 (0) | 94 |  | Stopped after 8 minutes in a verification, and not checked |
| 708 | 18 | 1961365 | 2 (1) | 41 | 116,479 | None |
| 709 | 18 | 1961365 | 2 (0) | 50 | 96,437 | None |
| 710 | 18 | 1961365 | 1 (0) | 60 | 126,186 | None |
| 711 | 18 | 1961365 | 1 (0) | 25 | 49,983 | None |
| 712 | 18 | 1961365 | 2 (1) | 35 | 79,785 | None |
| 713 | 15 | 1961365 | 2 (1) | 38 | 101,531 | None |
| 714 | 15 | 1961365 | 2 (1) | 42 | 95,986 | None |
| 715 | 18 | 1961365 | 1 (0) | 25 | 59,218 | None |
| 716 | 18 | 1961365 | 2 (0) | 27 | 67,307 | None |
| 717 | 18 | 1961365 | 2 (1) | 51 | 105,362 | None |
| 718 | 18 | 1961365 | 2 (2) | 34 | 78,166 | None |
| 719 | 18 | 1961365 | 1 (0) | 55 | 115,267 | None |
| 720 | 15 | 1961365 | 2 (1) | 43 | 98,700 | None |
| 721 | 15 | 1961365 | 1 (0) | 34 | 67,888 | None |
| 722 | 18 | 1961365 | 1 (1) | 32 | 63,769 | None |
| 723 | 18 | 1961365 | 1 (0) | 34 | 63,646 | None |
| 724 | 18 | 1961365 | 3 (2) | 56 | 119,489 | None |

The default run (seed 1) was repeated 10 times at 1961365, on 4 or 8 cores. Eight passed in 41 to 125 s. Two on 4 cores were stopped unchecked after 209 s, in a cutover and in a verification.

## Second reading of the later changes

A language model that wrote none of them read the product changes from 1dbc2f4 to 88d3630, and three changes of tests. It found no lost write and no wrong answer.

| Change | Finding | Result |
|---|---|---|
| Rebuilding a standby (64695ec) | Without `RENAME_EXCHANGE`, a standby would repeat its whole base backup without end. Found by reading; no such file system was tried | Plain renames. `TestFailover_PrimaryDiskIsLostWhileASyncedCopyIsInstalled` |
| | The recheck of a backup's source and the probe's filter had no test | Each has one, which fails without the check |
| `listSlots` (a1fd02b) | It stopped naming the instance, and so stopped checking that a rolling restart restores the old layout's primaries | The test compares the primaries of both layouts |
| The map in two keys (88d3630) | `LoadState` assumes that etcd's history never changes. After `--force-new-cluster` has lost changes, a process that was not restarted no longer repairs its cache by a later read. Found by reading | None: operations.md requires that restart |
| `scripts/run-with-priority` | It keeps the exit status and changes no assertion. But it only avoids the stall that it was written for: `cluster up` still fails if it gets no CPU for 1.5 s within live DDL | **Open** |
| Retransmissions (f7e4153) | As strict: only a wait of the harness is skipped, and only while a partition lasts | None |

Eight more combinations of faults were run once each. The shard regained writes and kept every acknowledged row:

- During a rewind, the primary crashes, is absent for 7 s, or returns with an old disk; it restarts while the other standby gets an empty or an old disk; or the cluster restarts.
- During the base backup of the only second copy, the primary stays absent; or it restarts while the lagging standby gets an empty disk.

`TestRestart_OfEverythingInTheMiddleOfAMove` exceeded the 2 s bound on a write's wait in 5 of 20 runs on 8 cores of a shared machine, with no other violation.
Those runs took 44 to 112 s instead of about 30 s. The load was recorded only for the last ten: their one failure came as other work raised the load average from 30 to 96.

## Fourth audit: the final code

A fourth language model that had written none of the code repeated the audit with new seeds. It then wrote the fix of finding 20, and repeated the audit on that commit (83c9c9b).
Another model read the fix without a finding. **No checked history has a lost write or a wrong answer, but 4 of the 23 runs on 83c9c9b did not finish a command.**

### What the faults reach

The audit began each fault in a healthy cluster, so almost none met a rewind or a base backup. Its new flag `-extended` causes one, and meanwhile kills the rebuilt replica's host,
or kills, wipes or restores its source. It also adds a writer and migrations of the reference table. The default run is unchanged.

| Changed since 1961365 | Reached on 83c9c9b |
|---|---|
| Rebuilding a standby | 171 faults within 0.4 s of a rebuild's start. The extended runs logged 288 rewinds, 42 refused rewinds, and 440 base backups, which include those of new shards |
| The map in two keys | Every cut and migration; a controller rejoined as a learner 34 times in the extended runs |
| Dropping the publication | 16 aborts and 16 retirements, with faults enabled |
| Migrations and reference writes | 445 committed migrations; findings 17 and 19 did not recur |

To check the audit, seed 792 ran a build that rewinds without the watermark's permission, and its only fault was a wiped source during the rebuild of the only second copy.
It failed at the 14th fault: no disk reached the watermark, and the shard got no primary. So the audit can detect that defect, but one such fault usually misses it; the scenario tests remain the better evidence.

### Findings

| | Promise | What happened | Fix |
|---|---|---|---|
| 20 | Errors | Under the burst limit (8470c3d), a transaction's request for a second shard counted as a read. With 16 connections in use there, it waited 2.5 to 3.0 s with its locks, and a transaction behind it got `40001`, `suspected deadlock`. Found by reading; reproduced through a router 3 of 3 times, and never without the limit. | It counts as a write. The same scenario then waited 0.9 to 1.1 s, without an error. `TestBurstLimiter_RestoresTheFullLimit` has the case, and failed before. |
| 18 | No operator | Again, with a fault every 4 to 6 s. Seeds 907 and 957 are backfills at 400 kB/s on PostgreSQL 15, which logged 26 and 21 lost slots. In 909, on PostgreSQL 18, faults and migrations kept restarting a verification; 917 had both causes. | **None.** A verification keeps no progress. guarantees.md now states that assumption too. |

The burst limit causes no lasting deadlock: a wait restores the full limit within 1.25 s, or 3.5 s for a read, and the pool's timeout is 10 s. Nothing counts whether the audit's clients reached that limit.

Two changes of tests were also read: the end-to-end tests' raised CPU share (be4fc24), and the rolling restart without other clusters (922a97c).
Their assertions, limits and load are the same. Their conditions are easier, and neither fixes the product: CI no longer shows that a rolling restart exceeds 2 s on an overloaded machine, which P4 excludes.

The third audit's list of what is not covered still applies. Every run in the table that reported had a successful operation of 10 to 18 s; the cause was not examined.

### Runs

Each run had its own 8-core virtual machine and `-duration 3m`. Moves count those that began.
For seeds 907, 909 and 957, the replies were checked afterwards from the saved record, without a violation; their stored rows were not checked.

| Seed | PostgreSQL | Code | Extended | Moves (aborted) | Faults | Operations | Findings |
|---|---|---|---|---|---|---|---|
| 801 | 18 | 922a97c | No | 2 (1) | 142 | 318,737 | None |
| 802 | 18 | 922a97c | No | 2 (1) | 46 | 96,179 | None |
| 803 | 18 | 922a97c | Yes | 1 (0) | 37 | 88,813 | None |
| 804 | 18 | 922a97c | Yes | 2 (1) | 73 | 208,026 | None |
| 805 | 18 | 922a97c | Yes | 1 (0) | 70 | 167,801 | None |
| 806 | 18 | 922a97c | Yes | 1 (1) | 116 | 233,546 | None |
| 807 | 15 | 922a97c | No | 2 (2) | 137 | 270,187 | None |
| 808 | 15 | 922a97c | Yes | 2 (2) | 49 | 141,655 | None |
| 810 | 18 | 922a97c | No | 1 (1) | 66 | 123,411 | None |
| 811 | 18 | 922a97c | Yes | 1 (0) | 45 | 105,653 | None |
| 816 | 15 | 922a97c | Yes | 1 (0) | 90 | 222,045 | None |
| 901 | 18 | 83c9c9b | No | 3 (1) | 89 | 200,056 | None |
| 902 | 18 | 83c9c9b | No | 2 (2) | 64 | 119,775 | None |
| 903 | 18 | 83c9c9b | Yes | 1 (0) | 61 | 154,753 | None |
| 904 | 18 | 83c9c9b | Yes | 1 (0) | 68 | 132,850 | None |
| 905 | 18 | 83c9c9b | Yes | 2 (2) | 37 | 93,664 | None |
| 906 | 18 | 83c9c9b | Yes | 1 (1) | 54 | 114,655 | None |
| 907 | 15 | 83c9c9b | No | 1 (0) | 77 | 209,288 | 18 |
| 908 | 15 | 83c9c9b | Yes | 1 (1) | 43 | 114,335 | None |
| 909 | 18 | 83c9c9b | Yes | 2 (1) | 111 | 230,283 | 18 |
| 911 | 18 | 83c9c9b | No | 2 (0) | 44 | 96,470 | None |
| 912 | 18 | 83c9c9b | Yes | 1 (0) | 53 | 123,919 | None |
| 913 | 18 | 83c9c9b | Yes | 2 (0) | 59 | 153,569 | None |
| 914 | 18 | 83c9c9b | Yes | 2 (1) | 41 | 103,859 | None |
| 915 | 18 | 83c9c9b | Yes | 1 (1) | 54 | 113,832 | None |
| 916 | 15 | 83c9c9b | No | 1 (1) | 49 | 115,762 | None |
| 917 | 15 | 83c9c9b | Yes | 1 (0) | 122 | | 18. Stopped after 11 minutes, in a cutover, and not checked |
| 923 | 18 | 83c9c9b | Yes | 1 (0) | 43 | 103,579 | None |
| 951 | 18 | 83c9c9b | No | 2 (1) | 54 | 114,829 | None |
| 952 | 18 | 83c9c9b | No | 3 (2) | 68 | 157,904 | None |
| 954 | 18 | 83c9c9b | Yes | 2 (1) | 65 | 142,857 | None |
| 955 | 18 | 83c9c9b | Yes | 1 (0) | 55 | 142,709 | None |
| 957 | 15 | 83c9c9b | No | 2 (1) | 92 | 236,195 | 18 |
| 959 | 18 | 83c9c9b | Yes | 1 (0) | 72 | 141,029 | None |

These ran on PostgreSQL 18, on 8 cores of a shared machine at load averages of 30 to 90:

| Seed | Code | Purpose | Result |
|---|---|---|---|
| 790 | 7789b0a | A first version of `-extended`, which watched the wrong directory | Stopped after 240 s, and not checked |
| 790 | 7789b0a | `-extended` | 50,122 operations, no finding |
| 791 | 7789b0a | Only the fault of seed 792 | The cluster recovered from 19; stopped in the 20th after 300 s, and not checked |
| 791 | 1961365 | The same | Did not start, because the harness cannot read that commit's map |
| 1 | 83c9c9b | The default run | 32 faults, 76,424 operations, no finding, in 219 s |
