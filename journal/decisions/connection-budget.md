# One budget of connections for each primary

## Problem

Fifty routers with two roles kept 50 × (3 × 2 + 1) = 350 connections to every primary of a move, whose `max_connections` was 300. The move and the administrator got `53300`.
Each router could also open 48 connections for each role in any stall, at 10 ms of the primary's CPU each.

## Options

| Option | Verdict |
|---|---|
| A gateway in the primary's agent, which owns a fixed pool | The only design that bounds the backends below the number of routers times roles. Not built. It adds a hop to every point read, and makes the agent a part of the query path, which now survives its death. An attached shard has no agent on its host. The prepared statements, settings, cancellation, commit guard and lease of a connection would all move into it |
| The controllers divide the budget | A router that starts or gets busy while they are down gets nothing. Not built |
| Equal shares for the registered routers | 96 / 100 is less than one connection, and a busy router gets no more than an idle one. Not built |
| A session-level advisory lock for each permitted connection | Exact, but the reset of a session releases it, and a switchover and the application see it. Not built |
| `superuser_reserved_connections` | It would refuse the appliers, which log in without superuser rights, and attached shards lack it. Not built |
| **Each router counts the primary's sessions, and limits itself** | Chosen. It needs no privilege, no list of routers and no other process |

A router counts with each new connection, and closes that if it exceeds the budget. So the sessions that serve requests never exceed it.
The handshakes in flight can, for a few milliseconds: on a congested primary by one for each router and role. Cancel requests also open a short session that is not limited.

The shares come from the dynamic threshold that already separates tenants: four connections for each that stays free. The limit replaces the one of `burst.go` when it is lower,
so the reserve and its tokens work as in [lock-order.md](lock-order.md#connections). The tokens are still each router's own. Their holders may use a quarter of the reserved connections;
if more than those 16 need one primary while its budget is used up, they wait for other transactions to finish or for the timeout.

## Direct clients

The first version reserved a third of `max_connections` whoever used the rest. With 75 direct sessions of 100, which is ordinary just after `cluster attach`, it refused every request although 20 connections were free.
With 67 it left one connection for writes, and with over 100 it made any primary congested. The reserve is now a third of what direct clients leave, and only the routers' sessions congest a primary.
`pgrekey.count_sessions` tells them apart by the table of routed sessions, so a new connection registers before it counts.

The connection for heartbeats is outside the budget. If it were refused, the router's other connections would wait for a lease and could not be released.

## The target of 96 is missed

A connection belongs to one router and one role, so 100 active pairs need 100 backends, and each router needs one for its lease.
Fewer would mean reconnecting for a part of the requests, at 10 ms each. Reading the lease on a pooled connection would save 50, but delay the requests of a pool that has only that one. Neither was built.

50 routers, two roles, 300 updates/s, 2 to 4 shards, on six cores of a shared machine at a load of 90:

| Backends of a primary | 87fac18 | Now |
|---|---|---|
| Before the move | not measured | 151 of routers, 155 in all |
| Streaming, and after the cutover, old and new shards | 300, and the move stopped | 146 to 151 of routers, at most 172 in all |

## Cost

A request that finds an idle connection runs no new code. A new connection sends one more query, and so does each router every 2 s on each shard in use.
On a congested primary, a request can wait 0.25 s behind a slow statement of its router and role, because the router cannot tell that from a stall.
The first version, which the table measures, did so at all times, also behind an idle transaction. It now does so only in a cut or a phase with DDL, and otherwise waits 10 ms.
