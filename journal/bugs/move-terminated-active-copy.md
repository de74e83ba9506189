# A move terminated a `COPY` that was transferring data

Found by an independent tester (a model).

A `COPY` of more than 10 s that blocked the move's DDL was terminated as idle. The agent measured silence from `state_change`, which for a running statement is its start.
It now samples `pg_stat_progress_copy` each second, and spares a backend whose byte count has changed within 10 s.

PostgreSQL has no such counter for a `SELECT`, and a paused router looks the same as a slow client. So a router publishes the backends of a request of over 5 s, as it does for deadlocks,
until 10 s after its client last accepted a part of the reply. The agent spares those.

**Cost.** The move waits for such a statement. A router sends ten queries a second to each shard of a published reply. **Tests.** `start-terminates-active-copy`, `abort-terminates-streaming-select`.
