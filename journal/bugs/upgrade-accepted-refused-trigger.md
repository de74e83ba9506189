# The upgrade accepted a trigger that the earlier release had refused

Found by reading the upgrade, before format version 6 was released.

**How it showed.** A trigger from direct DDL counted the rows of its table, so 0.5.0 refused the inserts. After the upgrade they stored the count of one shard.

**Cause.** Every upgrade put all present code into `Map.CheckedCode`, because the formats before 5 do not say which code was checked.

**Fix.** From version 5, the code of a table is accepted only if the map already has it. Operators, casts and the code of domains are still all accepted, because that release refused none.

**Cost.** None for statements. A table's code that only the new release finds to depend on its shard is refused, as its creation in a new cluster is.

**Tests:** `upgrade-accepts-refused-trigger`.
