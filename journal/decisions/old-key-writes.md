# Writes by the old key

**Problem.** `bench unchanged` saturates 32 cores, and nobody had profiled its writes. The machine and the cluster are those of [pool-growth.md](pool-growth.md), which has the largest gap.

## Where a write's time went

500 writes/s of the benchmark's mix at 50% of the cutover, without reads. The idle cluster used 1.45 cores, which are subtracted.

| CPU for each write | ms |
|---|---|
| The routers' backends: with both keys; with the old key and new backends | 2.1; 3.2 to 5.4 |
| Standbys and their walsenders | 1.3 |
| Routers | 0.9 to 1.2 |
| Reverse and forward streams: walsenders, agents and appliers | about 1 |

No transaction had a second participant. An update, a delete and an insert take one round trip each, and 21 statements on the shard with the commit.
In a warm backend, 39% of their CPU is PL/pgSQL, 21% triggers, 10% the postmaster checks, and 15% sockets and TLS. A direct client needs 0.55 ms, so the limit for all 2,000 writes/s is about 1.1 of those cores for backends and 2.6 for standbys.

## An empty answer

A tenth of the requests address a new invoice, which has no lines yet. The probe of its `DELETE` found no row, which [proves nothing](old-key-routing.md).
For a whale the router then probed 15 more shards and ran a fan-out, all under the invoice's row lock. By counting, that is 3.5% of the transactions with 32 statements instead of 1, so it decides the p99.

| Option | Verdict |
|---|---|
| The probe also looks for the referenced row | Not built. It covers reads too, but needs a second statement in one snapshot, and the privilege to read that table |
| Compare `Route.LocatorHash` with that of the earlier update | Wrong after a collision |
| Keep the locked rows for the whole transaction | Not built. Each write, trigger and rollback could invalidate one |
| **The exact key of the previous statement's update** | Chosen. The lock keeps the row and its range on the shard, and the foreign key keeps its rows in that range |

## Fewer assertions

A write on a set of ranges ran `assert_readable` twice, each time with a postmaster check, and locked each row's range in its filter and again in its trigger.
Backend CPU in µs for one client and one warm backend. The variants alternate every 20 transactions, and a cell has the medians of three runs of 11 rounds. Each row includes the previous ones.

| | Update | Transaction |
|---|---|---|
| A direct client, in a database without a fence | 212, 183, 197 | 624, 481, 546 |
| Both keys | 384, 348, 345 | 1,648, 1,476, 1,531 |
| The old key, before | 637, 578, 537 | 1,992, 1,772, 1,926 |
| No separate assertion before a code-free probe | 594, 505, 600 | 1,951, 1,883, 1,798 |
| The statement's assertion reads `shard_state` itself, and omits the postmaster check that follows every write | 499, 480, 569 | 1,986, 1,548, 1,720 |
| The filter's lock spares the trigger's | **467, 435, 457** | 1,964, 1,676, 1,835 |

The update went from 3.0 to 2.3 times a direct client's; the target is 3.5. [With 32 clients on an idle machine](../measurements/old-key-speed-changes.md), it is 4.3 between cuts, as before these changes. The transaction's gain is within the noise.
The first of the three changes was then [reverted](../bugs/stale-probe-reports-missing-column.md), which by its row adds about 40 µs.
The filter does not reuse an earlier lock: a cursor's snapshot can be older than a cut and its rollback.

## The warm-up

Before a cut, routers planned the fan-out of each statement by the old key, which a probe rarely needs, and not the probe. They now plan the tentative route, and the fan-out only of a statement without a probe. The gain was not timed.

## What stands in the way

A transaction with both keys already costs 2.8 times a direct one. The rest is spread over 16 added statements, three postmaster checks, and three triggers for each inserted row.
`bench unchanged` itself was not repeated with these changes.
