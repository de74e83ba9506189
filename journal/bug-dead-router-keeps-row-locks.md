# A router that lost power kept its row locks for 15 minutes

Found by an independent tester (a model).

TCP sends no keepalive while an answer is unacknowledged, so the session lasted until the last retransmission.
`tcp_user_timeout` would end it, but Linux applies that to a closed receive window too, so it would also disconnect a client that reads a large result slowly.

Each agent now reads `/proc/net/tcp` every 5 s, and ends a session that waits for its client after 7 unanswered retransmissions or window probes. The lock then ended after 27 s.

**Not covered:** attached shards, whose sockets no agent sees.

**Cost:** that read. Not measured.

**Tests:** the script `router-power-loss-keeps-row-locks`, and `TestListDeadPeers`.
