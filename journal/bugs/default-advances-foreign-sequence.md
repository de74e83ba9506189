# A default let its owner advance another role's sequence

Found by an independent tester (a model).

**How it showed.** A role named another owner's sequence in a default, which PostgreSQL allows, and supplied the value 2,000,000,000. The sequence continued from there.

**Cause.** `skip_supplied_values` checked the privilege on the table, and none on the sequence.

**Fix.** The table's owner or the writer also needs `USAGE` or `UPDATE` on the sequence. Otherwise the statement fails with `42501`, because without the skip the key could repeat.

**Cost.** Such an insert succeeds on one server.

**Tests:** `role-advances-other-owners-sequence`, which passes by that refusal.
