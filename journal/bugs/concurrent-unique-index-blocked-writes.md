# A concurrent unique index stopped its table's writes

**Found by** an independent tester, a model.

**Symptom.** Until the last shard had built the index, each write on several shards failed with `40001` after 10 s.

**Cause.** A table's digest included its valid unique indexes, and the index became valid shard by shard.

**Fix.** The digest lists the unique indexes separately, and a shard accepts a list that includes its own. A router uses such an index only to refuse writes, so one that the shard lacks is harmless.
The router keeps the definitions of the first shard that has the index. It costs a cached plan nothing.

**Rejected.** Omitting the index of a running migration would not help an index that is built directly on one shard after another.

**Tests:** `concurrent-unique-index-blocks-writes`, `TestFormatObjectAssertion_AcceptsOnlyKnownUniqueIndexes`.
