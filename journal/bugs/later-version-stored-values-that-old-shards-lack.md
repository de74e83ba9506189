# A later PostgreSQL version stored values that the old shards lack

Found by an independent tester (a model), in moves from version 15 to 18.

**How it showed.** An infinite interval was finite after a rollback, and an `ltree` label with a hyphen stopped the reverse stream. A stored `to_tsvector('english', ...)` failed every verification.

**Cause.** Streams carry the binary format, which the versions read differently, and each layout computes generated columns with its own stemmers.

**Fix.** The move records the old shards' version. A trigger on the new shards refuses those values in columns, arrays and domains of the types. `plan` refuses a stored column that calls a stemmer.

**Rejected.** Comparing a sample of the generated values in `plan`: a later write can have a word that differs. Omitting the column from the verification: a rollback would change its value.

**What remains.** The values are listed, and not proved safe: only a server of the old version can tell what it reads. Composite types, ranges and stemmers inside a user's function are not covered.

**Cost.** In such a move, one more row trigger on the new shards' tables with those types. Not measured. A move with such a column is refused even if none of its words differs.

**Tests:** `infinite-interval-changes-in-rollback`, `ltree-label-of-later-version-blocks-abort`, `stemmer-of-later-version-blocks-cutover`, `stemmer-of-later-version-blocks-retire`.
