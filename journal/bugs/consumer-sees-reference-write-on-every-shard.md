# A consumer sees a reference write on every shard

**Found by** an independent tester (a model). **Not fixed.** The option below was judged by reading, and not built.

**How it shows.** A consumer of both layouts that skips changes with an origin gets each change of a reference table from every shard (`consumer-sees-reference-write-on-every-shard`).

**Cause.** The router stores the copies in the client's transaction, without an origin.

**The obstacle to an origin.** Only one backend can hold an origin, and on an attached shard that needs a grant. The copies' triggers and foreign keys also write sharded rows, which must have none.
A subscriber of a single shard with `origin = none` would lose the reference rows that it gets today.
