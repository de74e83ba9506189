# A role's defaults blocked the heartbeats

Found by an independent tester (a model). Reads of another role waited 10 s while a `SERIALIZABLE` write was open.

**Cause.** The heartbeat connection logs in as any role that has connected. With the defaults `SERIALIZABLE READ ONLY DEFERRABLE`, it waited for a safe snapshot. So did the connection that cancels a statement.

**Fix.** A connection that runs only the router's statements starts with `READ COMMITTED` and without a `statement_timeout`.

**Cost.** None.

**Test:** `failover/deferrable-role-blocks-heartbeats`.
