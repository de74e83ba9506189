# A locking read with LIMIT saw a part of a transaction

**Found by** an independent tester (a model), before the release.

**How it showed.** A transaction inserted a job and counted it in another table, while a join of both with `LIMIT` and `FOR UPDATE` waited. The result had the new count without the new job.

**Cause.** The candidates came from one snapshot, and the values of the unlocked tables from the later one of the fetch.

**Fix.** A statement that reads more than the table that it locks lists its candidates again after the last fetch. If a row that was never tried now belongs to the result,
the client's statement runs undivided, in one snapshot. A read without locks starts over instead, at most 16 times before `40001`.
Repeating the selection of a locking read was rejected by reasoning: under steady inserts, `ORDER BY created DESC` would never finish.

**A short-lived row.** A row that entered the result after the list and left it again before the second list was missed, although the fetch between them could show its transaction's other changes.
`locking-join-misses-short-lived-row` reproduces that. Two fixes were rejected by reasoning, and not built. Comparing a further fetch with the first only needs a third transaction to fail.
Taking the values from the second list is exact, but computes the select list for up to 16 surplus rows on each shard, with their errors and sequence values, in every such statement.
Instead, a locking fetch and the second list now both return a digest of the columns and subqueries that the select list reads, for the fetched rows only. If those are equal, the fetch has the result of the list's snapshot.
Otherwise it is repeated under its locks, and after 16 repetitions the statement runs undivided. Tables that only a function in the select list reads are not in the digest.
A read without locks had none at first, and showed the same fault in `join-with-limit-shows-part-of-transaction`. It runs in steps only after an error in a surplus row. Returning that error would have been exact too, but the digest keeps the answer, and removed a flag.

**Cost** (not measured). One more round trip for such statements, and the digests. After a detected change, each shard locks up to `LIMIT` rows.

**Test.** `test/reproductions/transactions/locking-read-with-limit-sees-half-of-transaction.sh`, `locking-join-misses-short-lived-row` and `TestRun_LockingJoinWithLimitKeepsItsSelectList`.
