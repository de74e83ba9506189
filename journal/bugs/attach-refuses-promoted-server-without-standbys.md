# `attach` refused a promoted server without standbys

Found by an independent tester (a model). No release had it.

**How it showed.** A synchronous attached shard lost its primary while one standby was down. The leader did not follow the promoted server, and `cluster attach` refused it without the waiver.

**Cause.** The protection against drills waits for that command, which checked a known shard like a new one.

**Fix.** A repeated `attach` accepts an empty `synchronous_standby_names`, with a warning, if the shard has no waiver and the server is its recorded primary or replaces one that cannot commit.
It stores a standby count of 1, as the leader does, so streams and cuts wait for a standby.

**Cost.** Such a successor can lack commits, so its lookups run on every shard until the next move.

**Tests:** `attach-refuses-promoted-server-without-standbys`. `repeated-attach-accepts-drill-without-standbys` checks that a drill is still refused.
