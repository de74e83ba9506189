# Small requests of a copy share a call

## Problem

The copy started a goroutine and a call for each table and destination, also without rows, and the budget of 96 MB counted neither.
With 200 nearly empty tables, 16 to 64 shards made 220,058 calls and took 1.4 to 1.9 GB in each agent.

## Options

| Option | Result |
|---|---|
| A semaphore for the calls | Bounds the memory, but a destination that stalls takes every permit, and the calls remain |
| One call for the ends of all tables | Leaves a call for each table with one row |
| **Requests under 32 kB wait up to 0.5 s for others of their destination, and count 256 bytes more against the budget** | Chosen |

A pair of shards now starts at most two calls a second, and one for each 32 kB. The requests for the ends of the tables stay outside the budget, at about 150 bytes each.

With 200 tables of 24 rows, 8 to 32 shards and one run each on a busy machine, the three agents' peak memory fell from 545, 435 and 413 MB to 354, 399 and 355 MB,
and their CPU time up to the end of a verification from 82 to 62 s. 16 to 64 was not repeated.
