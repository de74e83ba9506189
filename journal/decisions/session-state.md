# Session state on pooled connections

A trigger's `set_config(..., false)` let the next client pass a row-level security policy, and a default's `currval` stored another client's value.
The router checked the functions that a statement names, but not the code that it fires.

| Option | Verdict |
|---|---|
| `DISCARD ALL` after each transaction | Every statement is planned again. The client loses its own state, and custom settings stay defined. Not built |
| Bind the connection to the client | The state is still missing on other shards and after a cut, and 48 clients exhaust a pool. Not built |
| Ask the backend what has changed | `pg_settings` omits custom settings, and no view has `currval` or the seed. Not built |
| **Collect each statement's effects from the catalogs** | Chosen. A statement without effects sends nothing more |

| State | Handling |
|---|---|
| Settings, role, advisory locks, temporary objects, `LISTEN`, held cursors, prepared statements, seed, libraries | Code that changes them is refused |
| The same, by computed SQL, another language or DDL | The connection is reset in the background, and keeps its cached statements |
| `currval`, `lastval` | `DISCARD SEQUENCES` in the same round trip, only in schemas that call them |
| Whether a custom setting is defined | A statement that reads one gets a connection that agrees with its client |

The list exposed three more leaks: `SET seed`, `set_limit` of `pg_trgm`, and `isn_weak`.

Only a new backend undefines a custom setting, so clients that set one and clients that read it unset need separate connections.
Two such groups ran a 2 ms read for 6 s on a pool of 48, on an overloaded machine:

| Clients in each group | Statements before / after | New sessions on the shards before / after |
|---|---|---|
| 8 | 32,282 / 32,169 | 20 / 25 |
| 60 | 70,447 / 71,098 | 27 / 490 |

A full pool thus reconnects for 0.7% of its statements. It keeps up to a quarter more connections idle for that; the rate without them was not measured.
[transaction-time.md](transaction-time.md#cost) has the CPU time of ordinary statements before and after both changes.
