# A router that lost power kept its row locks for 15 minutes

Found by an independent tester (a model).

TCP sends no keepalive while an answer is unacknowledged, so the session lasted until the last retransmission.
`tcp_user_timeout` would end it, but Linux applies that to a closed receive window too, so it would also disconnect a client that reads a large result slowly.

Each agent now reads `/proc/net/tcp` every 5 s, and ends a session that waits for its client after 7 unanswered retransmissions or window probes. The lock then ended after 27 s.

No agent sees the sockets of an attached shard, where an idle transaction even kept its locks for the two hours of the default keepalive.
The router now sets the keepalives in its sessions there.

**Failed attempt:** a `tcp_user_timeout` of 30 s in each transaction that writes or locks there. It ended a live transaction whose client stopped reading a large result for 30 s, and missed advisory locks. A second tester found both, and it was removed.

**Open:** on an attached shard, a session with an unacknowledged answer keeps its row and advisory locks for 15 minutes. No setting of the server tells it from a slow reader.
The scripts are `busy-dead-router-keeps-row-lock-on-attached-shard` and `dead-router-keeps-advisory-lock-on-attached-shard`.

**Cost:** that read. Not measured.

**Tests:** the scripts `router-power-loss-keeps-row-locks`, `router-power-loss-keeps-row-locks-on-attached-shard` and `paused-reader-loses-transaction-on-attached-shard`, and `TestListDeadPeers`.
