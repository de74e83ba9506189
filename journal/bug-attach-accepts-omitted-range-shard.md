# `attach` accepts a list that omits the last shard of a range function

Found by an independent tester (a model). **Not fixed.**

**How it showed.** Three shards by `range`, of which the file listed two, with one bound. A move retired with two of three rows. The third stays on its server.

**Cause.** `attach` knows the shards only from that file. For hashed and modulo keys, the listed shards' keys reveal a larger number of buckets. A range function leaves no such trace.

**Why the listed shards cannot reveal it.** They are exactly what a complete deployment of two shards with that bound stores. The one hint, a sequence that is interleaved by 3, is also
the usual way to leave room for further shards, so refusing it would refuse deployments that work. Only a second statement by the operator, such as a required shard count, could expose the mistake. That breaks every present file, and was not built.

**Test:** `attach-accepts-omitted-shard`, which is expected to fail.
