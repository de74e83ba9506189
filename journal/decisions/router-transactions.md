# Router: transactions that survive a cut

## Problem

No client may see an error because of a cut, but a fence refusal aborts the PostgreSQL transaction that it happens in.

## Options

| Option | Verdict |
|---|---|
| Send `BEGIN` to a shard at once | The shard is not known yet, and a read would tie the transaction to a shard that then loses the range. |
| Record every statement and replay the transaction on the new owner | Exact only if every earlier result is the same again; needs result hashes and unbounded memory. |
| A savepoint before every statement | Exact at `READ COMMITTED`, but a subtransaction for each write. |
| **Keep the transaction in the router until it needs a lock; afterwards use a savepoint only for a range that it has not locked** | Chosen. A locked range cannot be cut, so the usual transaction on one key pays nothing. |

`READ COMMITTED` reads before the pin run in their own read-only transactions, which is exact because each statement has its own snapshot anyway.
The cost is that `now()` differs. A transaction that keeps a snapshot routes by the map of its first statement: its snapshot still shows the old fence.

Settings are always applied with `set_config(..., true)` inside a transaction, and the session's list changes in the router at commit.
So a pooled connection's session state is exactly the string that the pool applied, and rollback needs no undo log.

## Writes with several candidate shards

Two of them can deadlock across shards, where no server sees the cycle. Since [two-phase commit](two-phase-commit.md), all of them may change rows. Running the candidates one after another in a fixed order cannot deadlock,
but costs one round trip for each of up to 320 shards. Chosen: send to all at once with a `lock_timeout` drawn from 0.5 to 1.5 s, undo and retry on timeout.
Connections are acquired in shard order, and an eighth of each pool is reserved for requests that hold no locks, so a lock holder can always finish.

## Wrong guesses

- Discarding the whole buffered reply on an error. The comparison with a plain server showed the missing `NoData`; notices before the error were lost too.
- Taking the early range lock in a transaction made read-only by `SET TRANSACTION`. The fence's `FOR SHARE` then fails with 25006.
- Treating every `SELECT` as safe to repeat. One that calls a user-defined function may have committed a write, so it now counts as a write.
- Letting a request that finds no idle connection wait for its own handshake. It now takes whichever comes first, a released or a new connection.
  This follows from the handshake being far longer than a statement; its gain was not measured separately.

## Measured

On a 32-core machine with a load average near 85 from other work, so only indicative:

- A move from 4 to 8 shards (1 replica, about 1,000 rows, tmpfs) under 250 reads/s and 250 writes/s from pgbench: no error in 19,960 requests, slowest 109 ms.
- With `GOMAXPROCS=1` and 64 clients, a prepared point read costs the router 49 µs of user and 85 µs of system time, and three allocations
  (`BenchmarkRun`, router minus direct). The goal of 100,000 reads/s per core allows 10 µs. A profile is dominated by the kernel's wake-ups and
  socket calls: each request takes two writes and at least two reads, so that goal needs system calls batched across clients.
