# A suspended agent held a chunk's snapshot

Found by an independent tester (a model). With a limit of 2 s, the snapshot and the table lock remained after 12 s.

**Cause.** `statement_timeout` does not interrupt a write to a full socket.

**Fix.** During a move, the leader's health probe of each server ends such a session 2 s after its timeout. `tcp_user_timeout` was tried first, and has no effect on the Unix socket through which an agent reads its own host.
The snapshot of a table without a key has no such timeout, because losing it repeats the table's copy.

**Cost.** One query on each server each second during a move.

**Test:** `streams/paused-agent-holds-snapshot-of-chunk`.
