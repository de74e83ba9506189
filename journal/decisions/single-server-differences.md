# Six documented differences from one server

A review of the manual listed behavior that differed from one PostgreSQL server without an error. No cost below was measured.

| Difference | Decision | Rejected |
|---|---|---|
| `txid_current`, `pg_current_xact_id` and `pg_backend_pid` changed within a transaction | A call on a second backend fails with `0A000`. A call without tables runs on the pinned backend of the first. | Pinning a connection for the first call: every pinned participant takes part in the commit, so a write on another shard would need two-phase commit, which fails where `max_prepared_transactions` is 0. |
| A first layout with one shard accepted a computed `SET` | An `EXECUTE` whose text does not start with a string constant of the code needs `--assume-colocated`. | The flag for all dynamic SQL: it refuses ordinary partitioning and audit triggers. Detection at run time: `pg_settings` omits custom settings. |
| Nothing compared the text order of a first layout's shards | `init` and `attach` compare the locale and a sorted sample, as `plan` does. | Equal library versions: most versions sort equally. |
| Any role could emit the messages that remove changes from a stream | They start with a hash of the shard's secret and the transaction id, which only `pgrekey.emit_marker` computes. | The mechanism of the old-identity messages. It has no secret: a trigger writes the last message before every change. That would cost each insert a message. |
| A policy or check compares with the time of its shard | [Wrappers](time-wrappers.md), added later. | Overrides: the expression is parsed, so `search_path` has no effect. Pinning each shard that was read: a row would no longer vanish, but the times would still differ between shards, and commits would become two-phase. A refusal: it ends every fan-out on such a table. |
| Two statements on different shards can see a committing transaction on the first and not on the second | [Part of the isolation level](isolation-level.md). | The second statement would have to wait for its shard's prepared transactions, or the first report what it saw. Both add work to every statement on one shard, and the report does not cover two routers. |

## A second review

| Difference | Decision | Rejected |
|---|---|---|
| A subquery's `LIMIT` on a reference table selected other rows on each shard | A fan-out appends the primary key to the order of such subqueries, and of their `array_agg` and `row_number`. | A refusal: the newest exchange rate is an ordinary query. Evaluating it on one shard: all joined rows would pass through the router. |
| A statement trigger joined different rows of its transition tables | The join must equate the whole primary key or the whole shard key. | One column of the primary key, even a generated one: nothing makes it unique. |
| A trigger's `INSERT ... VALUES (NEW.*)` omitted a column with `DEFAULT now()`, and stored each shard's time | The analysis expands the row. After any other `*`, or with `WITH` or `MERGE`, the default gets a wrapper. | |
| A trigger carried a value from row to row in a setting | Refused on a second shard, unless the code sets it twice, as a guard against recursion does. | |
| `ROLLBACK TO` and errors kept transaction-level advisory locks | The connection of the locks repeats the client's savepoints before each call. | |
| A role without `SELECT` on the new key could not update during a move | A trigger skips the follower rows, on the tables that have such a role. | For all roles: a `BEFORE` trigger locks each row first, which delays the stream. A temporary grant: it exposes the column. |
| Stored code has each shard's transaction ID | Stays. | A refusal: the usual audit trigger stores it. One shard's ID on all: code that compares it with `xmin` or a snapshot would silently be wrong. |
