# An altered function of an extension stopped the copy

Found by an independent tester (a model).

**How it showed.** After `ALTER FUNCTION unaccent(text) IMMUTABLE` and an index on that function, the new shards repeated `42P17` after the whole copy.

**Cause.** `pg_dump` omits changes to the members of an extension.

**Fix.** The schema copy makes each member immutable that is so on the source, and that an index or a table's definition calls. On an attached target where its role may not, `plan` fails in its trial of the schema.

**Rejected.** Finding altered members by `xmin`: `ALTER EXTENSION UPDATE`, `GRANT` and `pg_upgrade` change it too.

**What remains.** Other changes to a member, such as another body, are not copied.

**Cost.** One catalog query for each dump.

**Test:** `altered-extension-function-stops-copy`.
