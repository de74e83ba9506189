# A failed login kept a transaction prepared

Found by an independent tester (a model). After a router's crash on attached shards, a row stayed locked.

**Cause.** Only the owner can finish a prepared transaction there. The resolver tried the roles in order, and stopped at the first failed login. Statements that waited for the row could also use up the role's `CONNECTION LIMIT`.

**Fix.** The resolver tries the owner first, and then every other role. After `53300` it ends one session that is idle without a lock, or else waits for a prepared transaction, between its own TLS handshake and its login. If a router takes that connection first, the next scan repeats it. The first version ended the session before it connected, and lost to the router until no client was queued there. With a limit of 12, the first attempt now succeeds with 16 waiting clients. With 60, the router logs in so often that it took 8 to 17 attempts, or 10 to 13 s.
A standing connection for each role would take one from every limit at all times. If no role that can become the owner may log in, the transaction stays prepared.

**Cost.** In that case, a blocked client can lose its statement.

**Test:** `transactions/role-connection-limit-keeps-transaction-prepared`, `transactions/unrelated-role-keeps-transaction-prepared`.
