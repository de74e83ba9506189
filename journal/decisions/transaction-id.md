# One transaction ID, and the remaining reads of a shard's time

**Problem.** Defaults and triggers stored each shard's own `txid_current()`, so an audit log split one transaction into several.

| Option | Verdict |
|---|---|
| The router issues every ID | Not built. A transaction on one shard would pay a statement, and consumers that compare the ID with their shard's snapshots would break. |
| Refuse such code on a second shard | Not built. An audit trigger is ordinary. |
| Overrides in `search_path` | Not built. They miss defaults, which is the usual form. |
| **Wrappers that return the first shard's real ID** | Built. If the first statement has rows on several shards, one shard issues the ID before it runs. |
| For such a statement, the router issues its clock in nanoseconds | Built first, and removed. It saved a round trip and never met a real ID, but failed with `22003` in an `integer` column (`shared-transaction-id-overflows-integer`). Real IDs of different shards repeat anyway. |

A fan-out often has rows on one shard only, and must then keep its real ID. So it first runs unchanged, and is repeated with an issued ID if two shards had rows.

**Why IDs are not unique.** Each server assigns its real IDs from its own counter, and stock PostgreSQL cannot be told to skip any. Two transactions on different single shards
exchange no message, so they can get the same one. No value is therefore both real on one shard and unique on all, and none is both equal and real on two.
This argument holds (checked by a model that did not write it).

`ALTER TABLE` stored each shard's own ID in existing rows. It now gets the ID as it gets [the time](../bugs/added-column-has-time-of-each-shard.md): as a constant, or from the setting in a function
(`added-column-stores-transaction-id-of-each-shard`). A function that needs the real ID is refused there.

**Cost.** CPU in µs for each transaction, router / shards, from `pgbench -M prepared` with one client on two shards. Medians of three, on a shared machine at a load of 120 on 32 cores:

| | 87fac18 | Now |
|---|---|---|
| Point read | 108 / 131 | 113 / 137 |
| Insert without an ID | 109 / 136 | 104 / 134 |
| Insert with `DEFAULT txid_current()` | 107 / 134 | 106 / 140 |
| Such inserts on two shards | 1,088 / 2,313 | 1,117 / 2,440 |

Runs of one binary differ by up to 15 µs on one shard, where no statement is added. Two shards add one round trip for the first shard's ID, and one pipelined statement.

## The text `now`

| Option | Verdict |
|---|---|
| A row trigger refuses a timestamp that equals the shard's start time | Not built. Every write would evaluate its condition, and a client's own clock value would sometimes match to the microsecond, which is a false error. |
| Refuse each cast of a text on a second shard | Not built. `(document ->> 'at')::timestamptz` is ordinary. |
| **Test the text before the cast** | Built, in rewritten statements and by a wrapper in functions. |

The first attempt rewrote only the casts that the analysis had seen. A merged `GROUP BY` has a copy, which then differed and failed with `42803`.

A form of the row trigger's check was [built later](converted-now.md), for the conversions that these miss.

An update that can move rows between partitions is now refused on several shards if an `INSERT` or `DELETE` trigger reads the time in dynamic SQL, as its inserts are.

## `current_query()` in a deferred trigger conforms

The function returns the text that the backend is running when the trigger fires. On one server that is the client's statement or NULL in an implicit transaction, depending on the protocol, and `COMMIT` in a block.
So no application can rely on it. On one shard a router gives `COMMIT`, and on several the statement with which it runs the deferred triggers.
Checked by a model that did not write it: this conforms on one shard. On several shards it does not, because one server never returns a statement that the client did not send.
So the function now has a wrapper, and `pgrekey.run_deferred_triggers` sets its value to `COMMIT` (`deferred-trigger-on-several-shards-stores-routers-query`). No statement is added.
Letting `PREPARE TRANSACTION` fire the triggers would only store that text instead.
