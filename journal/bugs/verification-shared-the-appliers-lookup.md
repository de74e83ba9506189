# The verification accepted the rows that the applier had missed

Found by an independent tester (a model).

**How it showed.** An old shard's primary key predated a change of its collation. The verifications of `cutover`, `retire` and `abort` passed with 3,000 rows against 2,999: a duplicate was lost, or a deleted row was served again.

**Cause.** The scans found the difference, but the second read used the applier's lookup. It returned the same rows in both layouts, or none.

**Fix.** The second read also fetches each address at which a scan found the identity, in the same statement, and compares the identity's bytes without an operator.
A row that only its address finds fails the verification, which names `REINDEX`. So each row of a scan is counted again unless it is gone, and the row counts of a range are equal if those of all its identities are.
`attach` and `plan` also refuse a unique index whose collation has another version than the recorded one. That includes the collations inside composite types, ranges and `jsonb`, which a second tester found missing.

**Options not taken.**

- Comparing the scans' totals for each range: the chunks have their own snapshots, so the totals differ under writes.
- The former 32-bit tuple ID: it is ambiguous above 64 GB, and did not tell a table from its parked rows.
- A divergence for each delete that finds no row: the copy may lack the row of such a delete, so ordinary rollbacks could wait for a verification.

**A rollback** runs no verification, which [needed another fix](rollback-served-rows-behind-damaged-index.md).

**Cost.** None for statements. A digest has 2 more bytes, so a row takes 88 bytes instead of 84. The second read of a changed row fetches one more tuple, and repeats the lookup if that tuple is still there.

**Tests:** `misordered-index-loses-row-at-retire`, `misordered-index-revives-deleted-row`, `outdated-collation-revives-row-in-rollback`, `outdated-collation-of-composite-key-revives-row`.
