# A trigger or a foreign key reads an older reference row than its client

Found by an independent reviewer (a model) for triggers; the foreign key is the same mistake elsewhere.

**How it showed.** A client read a reference row whose write had committed on one shard and was still prepared on another. Its next `INSERT` ran on the latter. A trigger stored the older value, and a foreign key raised a false `23503`.

**Cause.** Only a statement whose own text reads a reference table waited for a committing write of one.

**Fix.** The effects of a statement say whether its stored code or a foreign key can read such a table, and it then waits too.

**Cost.** One more step in the same round trip for those writes, and a wait while a reference write commits. Not measured.

**Tests:** `trigger-reads-old-reference-row` and `foreign-key-misses-new-reference-row`.
