# Atomic visibility of cross-shard transactions

## Problem

A re-key puts one customer's transfer on two shards, and the customer's sum on several. Beside 8 writers on 4 shards, 66% of the sums were wrong; beside one writer, 12%.
Statements on one shard must not pay, no controller may take part, and no writer may wait for a long or paused reader.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Global timestamps | Stock PostgreSQL cannot read at a timestamp. |
| Readers always lock out commits until they have their snapshots | Two more round trips for every fan-out, and safety depends on locks that a paused router must lose. |
| Compare tags and retry, as row moves did | With 66% of attempts torn on 4 shards, a fan-out to 256 never succeeds. Each shard also sent one tag per peer: 65,000 per statement. |
| **Compare one XOR per shard; after a failure, hold new commits for a few round trips** | Chosen. Tags give safety and holds only progress, so a hold can expire by the clock. |

## Details that decided the design

- **A hold is not a lock that commits keep.** Readers and writers take their shards in parallel, so that would deadlock all the time. A writer only waits before it prepares, and the reader probes until the earlier ones have finished.
- **A hold uses the statement's connection.** A second connection per shard lets readers exhaust the pool while each waits for its second. It ends between `Bind` and `Execute`: any earlier, a statement that takes longer to plan than a transaction takes to commit would always lose.
- **The lock's key is the time,** in quarter seconds. A server has no other way to expire a session lock without ending the session.
- **Tags are appended and summarized,** with the snapshot of the summary as index bounds. A row per peer that every commit updates would make each reader walk all versions that a long read retains.
- **A lost commit heals.** After a restore or an asynchronous failover the residue is never zero again, which would have stopped every fan-out. Three equal residues without a prepared transaction prove it, and the router logs and accepts that residue.
- **Writes are checked in their snapshot only.** The rule for row moves, equal tags before and after, would make concurrent multi-shard writes repeat each other. PostgreSQL also lets a write see later versions of the rows that it waits for. What remains of row moves is a shard-local count of departures, because a waiting write finds a moved row deleted.
- **Reference tables** are read on one shard, which has nothing to compare with. The reader waits for the one write that may be committing. A table lock by the writer would cost readers nothing, but makes the writer wait for the longest read.

## Measured

The machine was overloaded (load 50 to 110 on 32 cores), so only the ratios mean much. No standbys, no `fsync`.

`go test ./internal/visibility -bench . -benchtime 20000x`, inside the server, of which 2.5 to 2.8 µs is the empty transaction:

| Call | A summary with one tag per peer | With prefix XORs (chosen) |
|---|---|---|
| Report, 3 peers | 27 µs | 50 µs |
| Report, 319 peers | 94 µs | 34 µs |
| The same after 20,000 commits under an old snapshot | 87 µs | 36 µs |
| Record, 3 peers | 31 µs | 40 µs |
| Record, 319 peers, without and with the old snapshot | 50 and 53 µs | 156 and 71 µs |
| Check before a read of a reference table | 5.3 µs | 5.5 µs |

`go test ./internal/router -run '^$' -bench FanOutDuringCommits`, 4 shards, two runs each, before the prefix XORs:

| Writers | Sum before | Sum now | Wrong before | Commits/s before | Commits/s now |
|---|---|---|---|---|---|
| 0 | 1.5 to 2.1 ms | 2.2 to 2.7 ms | 0 | | |
| 1 | 1.8 and 2.1 ms | 3.7 and 5.4 ms | 12% | 160 and 189 | 101 and 146 |
| 8 | 3.9 and 4.1 ms | 14 and 17 ms | 66% | 798 and 852 | 533 and 563 |

No sum is wrong now. Not tried: beginning with a hold when most first attempts fail, and one hold for several readers.

## Rows that change their shard

A read of shards A and B saw a row twice if it went from A to C to B between their snapshots: no transaction has both A and B, so the residue is zero.

| Option | Verdict |
|---|---|
| Ask every shard again after the snapshots | Not built. Each fan-out would pay a round trip, on a second connection. |
| Repeat after any new transaction with an outside shard | Not built. Under transfers nearly every partial fan-out would hold commits. |
| **Repeat only after a new relocation: a transaction that can delete on one shard and insert on another** | Chosen. Its tag is one more peer in the same summary. Statements on all owners skip the check. |

A cut or a relocation could also bring the committed part of a transaction to the shard where the rest is prepared. Both now wait for that shard's prepared transactions,
so that statements on one shard still do nothing. It adds one round trip to a cut.

A statement can still see only the later of two transactions on different shards. To notice that, it would need an interval without any commit on a shard, or a tag in every commit.

## Related decisions

- **Lock timeouts.** The repetition after a lock timeout without a cycle did not undo the statement on the shards that were already pinned, so `x = x + 1` added 2 there.
- **Which shards join a transaction.** The command tag omits the writes of triggers and rules, and the locks of subqueries. Each shard now reports whether it has a transaction ID, in the statement's batch.
- **`NOTIFY`.** PostgreSQL cannot prepare after it, and has no way to read or drop a pending notification. See [function-overrides.md](function-overrides.md).
- **Stale snapshots in the fence.** `FOR SHARE` on the fence's row made one multixact per `REPEATABLE READ` writer. Testing `xmax` with `pg_xact_status` cannot tell a locker from an updater. `currtid2` can, and writes nothing. It does not see a `DELETE`, so it is applied to `shard_state`, which every change updates.
