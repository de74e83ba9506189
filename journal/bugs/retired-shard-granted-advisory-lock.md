# A retired shard granted advisory locks

Found by an independent tester (a model).

**How it showed.** Two clients held one lock. One got it on the old layout's first shard after `retire`, because its call had been waiting there, or because its router had lost the controllers.

**Cause.** The router checked the shard of the locks only before a statement, and only against its own map.

**Fix.** Each grant is confirmed before the reply. A shard that still serves a range is not retired. If it serves none, the router asks a new shard whether it is still in the move, since all of them leave it before the map does.
A mark on the old shard would not suffice: a retirement skips an old shard that the controller cannot reach.
After a refusal, a session that held no lock repeats its call on the new shard once it has the new map, or gets `40001` after 10 s. One that held locks ends with `57P01`.

`DISCARD ALL` only closed the connection of the locks, so it could return before the shard had released them. It now unlocks them first.

**Cost.** From the cut that closes the first old shard until `retire`, each call has one more round trip and needs one new shard to answer. Calls wait while `retire` removes the fences. Not measured.

**Tests:** `waiter-gets-advisory-lock-on-retired-shard`, `stale-router-grants-advisory-lock-on-retired-shard`, `TestRun_AdvisoryLockFollowsRetirement`.
