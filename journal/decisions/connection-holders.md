# One rule against cycles of waits for connections

## Problem

Eight scripts deadlocked a router's pools. Each earlier fix had added a reserve for one kind of request, and a fixed reserve can always be filled by sessions that then wait for something else.
The router cannot see the whole graph of waits, since it includes row locks and the clients' own delays.

## Options

| Option | Verdict |
|---|---|
| More tokens, or tokens that are returned when an ordinary slot is free | Any fixed number can be held by waiters for a row lock. Not built |
| A holder never waits | 16 shards of 42 transactions that converge on one shard need 672 connections there. The cycle moves to the budget, where nothing can end it. Not built |
| A slot beyond the limit that passes to the next holder | The next holder usually waits for the same lock, so each commit needs one more. Not built |
| A headroom, and one more slot whenever the holders' queue stalls | Ends every cycle. But with two sharded writes before a reference write, the lock's waiters took those slots, and each owner waited longer: 9 transactions/s and 52 errors, against 54 for the other order |
| **That, and no wait for the holder that has run the most statements** | Chosen. The owner of a lock has passed the statement at which the others wait |
| Exceeding the memory budget for a holder of a connection | The budget would be no limit. Instead a holder of memory counts as a holder of the pool while a session with a connection waits for memory, and that session gets the next free memory |

New requests are not admitted above the limit, [unless one tenant's holders have filled it](../bugs/blocked-holders-stall-other-tenants.md), so the headroom is normally free, and the timer matters only after a burst.
Holders could starve new requests on a shard that all transactions visit. So each holder takes along one request that it has overtaken by 0.5 s.

A fixed timeout of 10 s also failed loads that merely queued: 150 clients need 15 commits per second to stay under it. It now counts from the queue's last grant, up to 60 s.

## Measurements

pgbench, three shards, 8 s, both binaries at once on nine shared cores at a load of 270 to 430. The rates are those of a starved machine, and only the pairs can be compared.
These precede the longer timeout, and the first column also the rule for the furthest holder.

| Transactions/s (errors), before → after | Load 270 | Load 430 |
|---|---|---|
| 300 clients, six rows on any shards | 47 → 55, 88 → 82 | not measured |
| The same with pauses of 50 ms | 73 → 115 | none → 30 (4) |
| 150 clients, a sharded row and a reference row | 7 (26) → 66 | 3 (19) → 11 (5) |
| The other order | 54 → 54 | 22 → 21 |
| Two sharded rows and a reference row | 4 (89) → 9 (52) | 1 (80) → 1 (55) |
| Four own rows around one hot row | not measured | 3 (83) → 12 |

With the longer timeout, the fifth load had 7 transactions/s and no error at a load of 370.

## What remains

- The primary's budget is a hard limit. If it and the connections for transactions are used up, a cycle ends by a timeout.
- If statements that have the whole memory budget wait for a row lock, and its owner needs memory, that wait ends by its timeout of 60 s.
