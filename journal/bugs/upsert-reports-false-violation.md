# An upsert by a generated key reported a false violation

Found by an independent tester (a model).

**How it showed.** An upsert whose key was on another shard failed with `23505` or `23503` for a row that PostgreSQL never inserts.

**Cause.** The first attempt inserts the proposed row on its own shard, and its error ended the statement before any search.

**Fix.** After such an error the router searches for the keys that the statement names, redirects their rows, and repeats it.
That needs constants or parameters of key types in all columns of the index. The first version lacked partitioned tables and all types but integer, text and UUID.
A time without an offset, or a date in another style, is searched as the client's text, which the shard reads with the session's settings.

Other shards are searched with the transaction's initial settings, so after a change of those its own connection first converts each such time, in one round trip. An upsert into an intermediate partition searches the partitions of the root.

**Cost.** A real violation in such an upsert costs a search of each partition and a second attempt. Not measured.

**Tests:** `upsert-after-set-local-gets-false-violation`, `upsert-with-local-timestamp-gets-false-violation`, `upsert-on-*-reports-false-violation`, `TestRun_SuppliedKeysAreUniqueAcrossShards`.
