# A move terminated a transaction whose client was busy

Found by an independent tester (a model). A transaction that sent five statements per second to one shard got `40001` from the other. So did a slow `COPY FROM`, whose rows the router buffers.

**Cause.** An agent sees only the silence of one backend. Routers published the client's progress only for the backends of a streamed reply.

**Fix.** In a transaction of over 5 s, each request, each `CopyData` message and each accepted part of a reply counts as progress. The router then publishes all of the session's backends for 10 s, and agents spare them.

**Cost.** One comparison for each request, and one clock read for each `CopyData` message; not measured. A move now waits for such a transaction, however long it runs.

**Open.** One statement of over 10 s is no progress, so the transaction's idle backend on another shard is still terminated. A running batch cannot count instead: it also runs while a silent client does not read its reply.
The router would have to record when it waits for the client, on the path of every statement.

**Tests:** `move-terminates-busy-transaction`, `move-terminates-slow-copy`. The expected failure is `move-terminates-transaction-in-long-statement`.
