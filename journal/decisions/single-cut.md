# One cut of all ranges for code that could meet follower rows

**Problem.** After a change of key, every partial cut leaves shards with owned and follower rows in one table. Routers filter their clients' statements, but not the queries of triggers.
A trigger that summed an invoice's lines stored 200 for 100. Policies failed on outdated rows, a role without `SELECT` on the new key got `42501`, and a deferred trigger wrote in a read-only transaction.

| Option | Outcome |
|---|---|
| Find a trigger's queries by regular expressions, and park what they would read | Release 0.4.0. It missed joins, variables, called functions and even a pair of parentheses, and repeated queries that scanned whole accounts. Deleted. |
| Cut one whole new shard at a time | The old shards stay mixed. The totals were 2,500 for 2,000. |
| Hide follower rows by row-level security | Unique indexes and cascades still see them, `COPY FROM` is refused, and a lookup by an expression index went from 0.06 to 34 ms. |
| Always cut all ranges at once | Exact, but nobody could move gradually. |
| One cut unless the code is proved to stay within its row's new key | Chosen. |

**Admission.** A larger batch alone deadlocks: a transaction holds a range on one owner and waits for a frozen range on another, while the first owner's freeze waits for it.
A prototype ran three cutovers and three rollbacks from 4 to 16 shards at 750 transactions/s, on four shared cores:

| Variant | Freeze timeouts | Failed transactions | Slowest transaction |
|---|---|---|---|
| Range by range | 0 of 37 | 0 | 226 ms |
| All ranges | 7 of 13 | 3 | 738 ms |
| All ranges, with new writers held in the routers for 50 ms first | 0 of 6 | 0 | 387 ms |

A fixed delay is too long for an idle cluster and too short for slow transactions. So the leader polls `pg_locks` on the owners every 5 ms, and freezes when none has a writer, or after 450 ms.
A router holds writers for one cut for at most 1 s, because without a controller it would never see the decision. A write of a gradual move pays one test of a slice's length.

**The lock table.** Freezing 16,384 ranges in one transaction overflows the default lock table. A limit in the plan would not cover a move that a migration or an upgrade changes to a single cut,
and one more shared lock would cost every write. So the freeze commits 1,024 ranges at a time.

**Partly moved states.** An upgrade at 50%, a restored map and an asynchronous failover that loses a cut can each leave such a move partly moved. One rule covers them: routers admit no write, and the leader requests a rollback.
Completing the cutover instead would move tenants that the operator has not chosen, and can need a full verification while writes wait.

**A wrong guess.** One layout owning all ranges does not remove every filter: a write on a set of ranges locks each row's range through one, which reads the new key.
The differential test found `42501` there. Such a statement now locks the whole shard if its role cannot read the key, which delays no cut that has all ranges.

**Review.** Checked by a model that did not write it. The proof assumes that the shard owns the key of `NEW`. That was false in a `BEFORE UPDATE` trigger if the statement assigned a key of another shard:
proved code found a follower row and skipped the update, so the fence's `AFTER` trigger never ran. Outside a move it found no row, with the same effect.
Treating every such trigger as unproved would cost gradual cuts and leave the second case. So a table with a `BEFORE UPDATE` row trigger gets one more, which checks the assigned key first.
It adds no statement, and runs only for an update that names a key column. Its CPU time was not measured.

**Slow writes after the first cut.** `bench single-cut` from 16 to 64 shards, with a cutover, a rollback and a second cutover, on a 32-core virtual machine of its own.
The routers traced slow statements, and a script sampled each process's CPU time. This preceded the cheaper object assertion. Another run timed out on an overloaded host.

| Run | Write pause of each cut, ms | Slowest statement near each cut, ms |
|---|---|---|
| Quiet host | 225, 448, 159 | 1,963, 561, under 300 |
| Contended host | 251, 265, 177 | 8,241, 429, under 300 |

So the time is spent after the hold, and only after the first cut. In the quiet run, about 1,050 backends started within 2.5 s of it, and used about half of the CPU time. The slowest transfer took 2.2 s.
The likely cause is that a pool's 3 warm connections for each shard are too few for the held requests, and that a fan-out holds one on every shard until the slowest replies.

**More warm connections.** A gradual move keeps 3 connections on a shard, plus three times the shard's share of the role's connections in use. A single cut now uses the role's total instead of the share, with the same limit of 16.
The warm-up plans statements on three connections of each shard in a round, so that the last shards do not wait for all connections of the first. The two changes were measured only together.
`bench single-cut`, alternating runs on a 32-core virtual machine of its own. Both builds have the cheaper object assertion and the paced handshakes.

| Build | Slowest write, ms | Write p99, ms | New processes and threads from the first cutover to the first rollback | Copy, s | Verification, s | CPU time, s | Wait for the host's CPUs, s |
|---|---|---|---|---|---|---|---|
| Before | 5,135 (failed) | 1,769 | 1,859 | 23.2 | 8.3 | 3,292 | 45 |
| Before | 1,477 | 292 | 956 | 11.8 | 5.2 | 2,159 | 2 |
| Before | 1,407 | 265 | 988 | 11.2 | 5.9 | 2,155 | 3 |
| Before | 3,648 (failed) | 641 | 1,008 | 19.7 | 8.4 | 3,045 | 25 |
| Before | 2,532 (failed) | 674 | 1,250 | 11.3 | 5.3 | 2,214 | 29 |
| Before | 1,961 | 295 | 1,099 | 11.7 | 6.3 | 2,167 | 2 |
| After | 553 | 91 | -13 | 15.2 | 8.8 | 2,305 | 2 |
| After | 517 | 66 | 49 | 17.2 | 8.3 | 2,383 | 6 |
| After | 715 | 97 | 9 | 17.3 | 8.9 | 2,368 | 5 |
| After | 608 | 59 | 62 | 21.5 | 8.3 | 2,468 | 30 |
| After | 551 | 57 | -6 | 18.1 | 7.8 | 2,368 | 19 |
| After | 918 | 192 | 2 | 15.0 | 10.0 | 2,373 | 8 |

The last three runs of each build used a second machine, and the new build then also had unrelated fixes. The earlier build met 2 s only on a quiet host.
Its two worst runs were each the first on their machine, a position that the new build never had.
The cost is about 1,800 more backends before the cut. Their start and warm-up lengthen the copy and the verification on a machine that all shards share.
The first cut does not wait for the routers, which would need a report from each. A limit on a router's concurrent handshakes and a gradual release of the held writers were not tried.
