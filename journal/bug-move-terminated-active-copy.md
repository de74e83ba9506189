# A move terminated a `COPY` that was transferring data

Found by an independent tester (a model).

A `COPY` of more than 10 s that blocked the move's DDL was terminated as idle. The agent measured silence from `state_change`, which for a running statement is its start.
It now samples `pg_stat_progress_copy` each second, and spares a backend whose byte count has changed within 10 s.

**Not fixed.** PostgreSQL has no such counter for a `SELECT`. One that has run for 10 s, waits for its client and blocks the move is still terminated, because a paused router looks the same.

**Cost.** The move waits for such a `COPY`. **Test.** `start-terminates-active-copy`.
