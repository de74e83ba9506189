# Routing hints

## Problem

An application can know a request's keys without having them in its SQL. A hint that only picks a shard is unsafe: with a wrong value the statement sees whatever else that shard holds, and that changes with every cut.

## Semantics

| Option | With a wrong hint |
|---|---|
| Pick the shard | The result depends on the layout: a test passes on 4 shards and production misses rows on 256. |
| Pick the shard, and fail if a returned row differs | The missing rows are on other shards, so an empty result passes. |
| **A predicate on every table with the column** | The result is defined without shards, so plain PostgreSQL can check it. Chosen. |

An inserted row is not filtered. The hint routes it only where the statement has no value, and the fence refuses a wrong shard.
A hint for the whole session is refused, because a client-side pool would pass the predicate on to the next request.

## Plan caches

- The comment is cut out before the router's cache is consulted, and the hint's values are added to a copy of the cached constraints. A new value takes under 60 allocations together with its `SET LOCAL`; a new statement takes 1,200.
- The values reach the shard as one `text[]` parameter. Literals would have defeated each connection's prepared statements, and one parameter for each value fails when a hinted column is in none of the statement's tables, because its type cannot be inferred.
- `SET LOCAL pgrekey.hint` is recognized by the lexer and stays in the router. As an ordinary setting, each value would have cost a parse, a cache entry, a round trip to validate it, and a change of a pooled connection's settings.
