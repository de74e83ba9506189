# A locking portal returns rows that one server would not

**Found by** independent testers (models). **Not fixed.** The options below were judged by reading, and none was built.

**How it shows.** A later fetch returns a row that the portal's transaction has deleted or updated (`later-fetch-of-locking-portal-returns-deleted-row`).
A first fetch after a delete returns another client's new row with equal columns (`locking-portal-returns-concurrent-equal-row`).

**Cause.** The router buffers the whole reply of such a portal, and the buffer has no identity of its rows.

| Option | Obstacle |
|---|---|
| Refuse each fetch after a write to the portal's table | It refuses the usual loop, which updates the rows that it has fetched |
| Run the statement again before each such fetch, and compare the values | The time is quadratic. It locks further rows under `LIMIT` or `SKIP LOCKED`, and repeats volatile calls. Equal rows stay ambiguous |
| Compare the row counts with that of the delete | It proves nothing if the delete has rows outside the portal |
| Return `tableoid` and `ctid` as hidden columns, and ask the shards which of the next rows are still visible | Exact for both cases, and the next thing to try. It needs those columns for each locked table of a join, a view or a subquery |
