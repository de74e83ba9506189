# Reads by the old key waited for each other's connections

Found by an independent tester (a model).

**How it showed.** After a cut, 120 or more readers by the old key, beside commits on several shards, stopped a router's shard for 10 s at a time, and then got `53300`.

**Cause.** `checkSnapshots` repeated the lookup on a second ordinary connection while the read held its first. Reads may use the pool's reserve, so they could hold every slot.

**Wrong guess.** The tester's script passed once a router cached its routes, so the bug seemed to be gone. That cache only keeps a read of one shard off this path. With customers on two shards, the script failed as before.

**Fix.** All internal queries get their connection from `acquireOutsideTransaction`, which selects an auxiliary slot whenever the session holds one that can be in the reserve. That replaces a flag which only one caller had set.
The holder of an auxiliary slot waits only for further ones, in the order of the shards' names.

**Rejected.** An auxiliary slot for every session that holds a connection. Writers cannot fill the reserve, and their searches for supplied keys would fall from 48 to 12 at a time on each shard.

**Cost.** None for a statement without a repeated lookup. A router can open a quarter more connections while such reads fill its pool.

**Tests:** `connections/lists-by-old-key-deadlock-pool`, `connections/reads-by-old-key-deadlock-pool`.
