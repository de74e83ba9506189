# Two-phase commit

## Problem

After a move, one customer's transaction spans shards, and in the middle of it both layouts. Applications must keep running while all controllers are down,
any process or primary can fail at any step, and a single-shard transaction must pay nothing.

## Where the decision lives

| Option | Verdict |
|---|---|
| In etcd | Stops cross-shard writes with the controllers, and puts every commit through one Raft log. |
| In a log of the router | Routers have no disk, and a lost one would leave transactions in doubt for good. |
| `pg_xact_status` of one participant's transaction id, without a row | An id that never reached the standbys is issued again after a failover, so the answer can be about another transaction. |
| A row, which the resolver races to insert with the value "aborted" | Saves a round trip, but an abort row can never be deleted: a paused router may still come. |
| **A row that the coordinator inserts before any `PREPARE`, under a lock** | Chosen. No lock and no row means aborted for good, so aborts store nothing. |

The extra round trip waits for no disk. It also checks the deferred constraints, so that the deciding `COMMIT` cannot fail for a reason of the data.

The resolver commits a logical message after it has read the row, and acts only if that commit reached the standbys. One rule covers three cases:
a deposed primary that lacks the row, a restarted one that shows an unreplicated row, and a canceled wait. `TestResolver_IgnoresUnreplicatedDecision` tests the last.
For the same reason the resolver terminates a coordinator only under `postgres.CommitGuard`, and never lets pgx send a cancel request into `COMMIT PREPARED`.

Every role can read the names of prepared transactions. The id is therefore the hash of a secret, and `record_decision` takes the secret.
Only the owner may finish a prepared transaction, so the router restores the connection's role before `PREPARE`; a `SET LOCAL ROLE` would otherwise lock it out.

## Deleting decisions

Having every agent ask every other shard is 65,536 connections per round at 256 shards. So the router passes the secrets of its finished transactions to its next
`record_decision` on that shard, and agents ask only about what is left after 30 s.

## Deadlocks

A global wait-for graph needs every router's transactions and a process that collects them. Every cycle across shards contains a transaction that waits on one shard
while it has locks on another, so a timeout on only those waits breaks all cycles. Its price is a retryable error after an innocent wait of over 2 s.

## Isolation

Atomic visibility needs either readers that lock all their shards until each has its snapshot, or readers that compare the sets of commits that they see and retry.
With thousands of cross-shard commits per second, a fan-out to 256 shards would always overlap one, and locks would let a paused router stop all commits. Neither was built.
A key update is different: seeing one row twice or not at all breaks P2. Those are rare, so they get the comparison; see [row-moves.md](row-moves.md).
That was a wrong choice between two options which work together: see [atomic-visibility.md](atomic-visibility.md).

## Reference tables

| Option | Verdict |
|---|---|
| The statement on every shard | Sequences, `now()` and `random()` differ, and `ON CONFLICT` fails on a new shard that has no index yet. |
| The same, refused if a digest of the effects differs | Right, but refuses any table with a serial id or a timestamp default. |
| **The statement on one shard, and its changed rows on the others** | Chosen. |

Wrong guess: verification first locked the reference tables on all shards at once. It deadlocked with writers, which lock the leader first, and
`TestMove_ReferenceWritesInEveryPhase` failed on its first run. Verification now locks the leader one step earlier. `plan` compares the copies under the same locks.

Wrong guess: routers held these writes for all of `preparing`. The differential test found a transaction that already had a lock: the move's fence waited for it,
and it waited for the phase to end, for 10 s. The leader now refuses them only once the old shards are fenced, when the move waits for no transaction any more.

## Measured

`go test ./internal/router -run '^$' -bench CrossShard`: one client, two servers without standbys or `fsync`, on ten reserved cores of a shared machine, two runs each.

| | Time |
|---|---|
| `BEGIN`, two updates, `COMMIT` on one shard | 0.89 to 1.24 ms (four runs) |
| The same on two shards | 1.9 to 3.9 ms (four runs) |
| `COPY` of 10,000 narrow rows to two shards, as `INSERT` statements | 91 and 94 ms |
| The same as `COPY` on each shard | 84 and 87 ms |
| A read of two shards without the report of row moves | 290 and 321 µs |
| With it | 285 and 303 µs: within the noise |

`COPY` on the shards gains only 8%. A guess, not profiled: the fence's row trigger and the index cost more than parsing did. Batches do not overlap, so router and shards also take turns.

`model/twophase.pml` checks atomicity in 1,397 states, and fails without any one of four rules.
