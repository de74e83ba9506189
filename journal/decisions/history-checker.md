# Checking millions of operations on a hot row

## Problem

The checker must decide linearizability per row, with unknown outcomes, on Zipfian traffic. Porcupine's search caches one bitset of n bits
per visited state, so its memory is quadratic in a row's history, and it is exponential in the number of concurrent operations when it has to
backtrack. A cut holds hundreds of requests on the hottest rows, which is exactly that case.

## Options

1. **A plain register model, partitioned by row.** Simple, but has both costs above. Kept as the reference in `TestCheck_AgreesWithExhaustiveSearch`.
2. **Split a row's history where no operation is open.** One unknown write, or a row that is never idle, leaves no split point. Not built.
3. **Make the database tell the order.** Every write runs `version = version + 1 ... RETURNING version` and stores a unique total. Chosen.

Option 3 allows three reductions, none of which changes the verdict:

- Of all reads that returned one value, only the one that replied first and the one that was called last constrain anything.
- A write may be linearized only after every read of the previous version, so the search never backtracks past a write.
- The history is split into segments of about 256 steps by version. A synthetic read at the latest call time so far carries the real-time order across the split.

An unknown write whose total was read gets that version. The others fill the gaps in the versions, earliest first. This is the one place where
the checker is weaker than an exhaustive search: after such a gap it accepts the body or lines of any unknown write to the row.

## Evidence

- The reduced check agreed with option 1 on 200,000 random histories of up to 9 operations with deletes, unknown outcomes and lost effects.
- One row with 3 million operations, about 300 of them concurrent writes at any time, checked twice (valid, then with one stale read): 12.6 s in all on one core of a busy machine.

## Other decisions

- **Rows are identified by `number`, which the client chooses,** not by `id`. An insert without a reply has no known id, but its row can still appear in a list or in the table.
- **Seeded ids are negative** and the seed is a pure function of the id. They cannot collide with any sequence interval, and a row that no request touched costs one bit in the checker.
- **Lists cover a window of 64 ids.** A missing row counts as a read. For "the newest 10 rows of an account" every later insert would be a missing row of every earlier list, which is quadratic on a whale.
- **The fence test runs a router in the test process on a frozen map.** A router resumed by SIGCONT races its own watch, so a violation would be a matter of luck.
- **The load retries nothing,** not even 40001. "No client sees an error" is then a property of the history.

## What went wrong with the load

- **Too few connections.** The first default sustained the rate only up to a mean latency of 20 ms (18 connections for 900 writes/s). On a shared machine where a
  write took 50 to 90 ms, the generator itself saturated and reported a wait of 34 s, although no range paused for over 254 ms. The default now covers 200 ms.
- **A finite pool also exposed a real defect.** Behind one slow statement, freezes held writes for 600 of every 850 ms. Each pause was under the limit, but the queue grew
  from one to the next: 1,410 writes waited over 2 s. The workflow now waits after each cut (`waitAfterCut`); with the same 8 connections the longest wait was 0.66 s.
- **Six test clusters on one disk** raised every commit to 200 to 300 ms during provisioning. `make test` now uses `/dev/shm` and one cluster for each 8 cores. The demo and the benchmark stay on disk.
- **SIGSTOP is asynchronous.** Once, the paused-router test found one increment too many, on the first request sent after `kill` had returned. A threaded test process on the same
  busy machine answered 1 of 200 such requests, so the router most likely ran that one before it stopped. `PauseProcess` now waits until every thread is stopped; the assertions are unchanged.
