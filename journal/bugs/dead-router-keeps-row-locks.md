# A router that lost power kept its row locks for 15 minutes

Found by an independent tester (a model).

TCP sends no keepalive while an answer is unacknowledged, so the session lasted until the last retransmission.
`tcp_user_timeout` would end it, but Linux applies that to a closed receive window too, so it would also disconnect a client that reads a large result slowly.

Each agent now reads `/proc/net/tcp` every 5 s, and ends a session that waits for its client after 7 unanswered retransmissions or window probes. The lock then ended after 27 s.

No agent sees the sockets of an attached shard, where an idle transaction even kept its locks for the two hours of the default keepalive.
The router now sets the keepalives in its sessions there.

**Failed attempt:** a `tcp_user_timeout` of 30 s in each transaction that writes or locks there. It ended a live transaction whose client stopped reading a large result for 30 s, and missed advisory locks. A second tester found both, and it was removed.

**Second fix:** no setting of the server tells a dead router from a slow reader, so the router removes the slow readers. Its sessions there have a `tcp_user_timeout` of 30 s,
and every 8 s it moves an eighth of a stalled socket's unread bytes, but at least 256 kB, to a temporary file. That reopens the window. A router that is itself stopped for 30 s with a full socket loses that session.

**Cost:** the agent's read. On attached shards, a goroutine for each connection, and a temporary file for each paused client that grows by 256 to 768 kB in 8 s under Linux's default buffer limit of 6 MB. Not measured.
The file is limited to 256 MiB, which takes a pause of 45 minutes or more. At that limit, or without a writable `TMPDIR`, the server ends the session after 30 s.

**Tests:** the scripts `router-power-loss-keeps-row-locks`, `router-power-loss-keeps-row-locks-on-attached-shard` and `paused-reader-loses-transaction-on-attached-shard`, `busy-dead-router-keeps-row-lock-on-attached-shard`, `dead-router-keeps-advisory-lock-on-attached-shard`,
`TestListDeadPeers` and `TestSpoolingSocket_KeepsTheOrderOfBytes`.
