# The dump of a shard loaded, but served nothing

Found by an independent tester (a model).

**How it showed.** Every statement got 40001 after `cluster up --schema` with the dump of a shard that had been moved.

**Cause.** The dump's schema `pgrekey` was kept, with an epoch above the new map's.

**Fix.** That schema is removed as by `detach`. The dump of a retired shard, or of one in a move, is refused, because it has follower or stale rows.

**Cost.** Negligible by reasoning; not measured.

**Tests:** `dump-of-moved-shard-loads-but-serves-nothing`.
