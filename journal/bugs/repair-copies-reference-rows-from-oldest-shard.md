# The repair copied the reference tables from the shard that had lost the most

Found by an independent tester (a model).

**How it showed.** All shards were restored, and the first one's archive ended earliest. The repair deleted the only copy of a currency, and kept the invoice that referred to it.

**Cause.** All restored shards had the same rank as a source, so the first was taken.

**Fix.** They are ranked like the unproven ones: by the number of peers whose shared transactions they lack.

**Not fixed.** That count includes transactions without a reference write, and no source helps if a restored row refers to a reference row that was deleted later. Reporting the violated foreign keys needs a scan of the restored shard and a place in the map.
`restore-revives-row-without-its-reference-row` is the expected failure.

**Cost.** None.

**Test:** `restore-of-all-shards-deletes-referenced-row`.
