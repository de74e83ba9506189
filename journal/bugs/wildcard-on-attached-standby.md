# A standby's wildcard stopped commits after a switchover

Found by an independent tester (a model).

**How it showed.** Only the standbys had `synchronous_standby_names = '*'`. After a switchover in a move, the stream's walsender became the synchronous standby, and every commit hung.

**Cause.** `attach` checked only the primary's setting for that pattern.

**Fix.** It checks each reachable standby's too.

**Cost.** None.

**Tests:** `wildcard-on-standby-stops-commits-after-switchover`, which passes by a refusal.
