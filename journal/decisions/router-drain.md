# Draining a router

**Problem.** A rolling restart must not fail statements, but the PostgreSQL protocol has no equivalent of HTTP/2's GOAWAY. A client finds a closed connection when it uses it.

| Option | Verdict |
|---|---|
| Close each session as soon as it is outside a transaction | A busy pool reuses the connection within milliseconds without a check: one failed statement for each connection. |
| Wait until the clients leave | Pools keep connections for an hour. |
| Pass the sockets to the next process | No failure at all, but needs the TLS state, which Go cannot export, and does not help when the host goes away. |
| Close after an idle time longer than the pools' threshold for a check, and at the check itself | Chosen. It has no race: a connection that was idle that long is checked first. It does not reach a connection that stays busy. |
| End a reply with a transaction status other than idle | Chosen for busy connections: `pgxpool` and pgx's `database/sql` driver discard such a connection when it is returned. |
| Report a parameter | Chosen too, since it costs nothing, but only a client that looks for it gains. |

The false status is sent only after a single read, and the session runs nothing afterwards. After a write, a driver that trusts the status could send `COMMIT`,
fail, and report a committed write as failed. A driver that skips `BEGIN` because of it would lose atomicity if the session went on.
