# `attach` accepted a list that omits the last shard of a range function

Found by an independent tester (a model).

**How it showed.** Three shards by `range`, of which the file listed two, with one bound. A move retired with two of three rows. The third stays on its server.

**Cause.** `attach` knows the shards only from that file. For hashed and modulo keys, the listed shards' keys reveal a larger number of buckets. A range function's keys leave no such trace.

**Fix.** Its sequences can. `attach` refuses N shards by `range` if a sequence is interleaved by more than N and at most 2N. As for the other functions, stating `buckets` confirms the list.
A larger increment is the usual way to leave room for further shards, and says nothing about their number.

**Without such a sequence no check is possible.** Take a complete deployment, add a server with a new highest bound, and store rows only there. No byte of the listed servers has changed,
and they and the file are all that any command can read, so it answers both cases alike. The keys below the last bound prove nothing either, since the last shard of a complete deployment is still filling.

**Rejected.** A confirmation for every `range` file, or at `retire`. It would stop every working file, and only repeat the statement that the list already is.
pgrekey never connects to the omitted server, so no step destroys its rows; they are absent through the routers from the attachment on.

**Cost.** A complete list with such a sequence needs `buckets`.

**Tests:** `attach-accepts-omitted-shard`, which passes by the refusal, and `attach-accepts-omitted-shard-without-sequence`, which is expected to fail.
