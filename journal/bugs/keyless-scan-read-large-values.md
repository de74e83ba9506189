# The scan for removed keyless rows read every large value of a tenant

Found by an independent tester (a model). It was a regression of [that scan](keyless-delete-blocks-rollback.md), and was not released.

**How it showed.** A tenant had 10,000 `jsonb` documents in a table without a primary key. While one client deleted 40 twice a second, `rollback` moved no range for 35 s.

**Cause.** The scan converted each row of the tenant to text for its hash, which took 2.7 s for each batch. The statements that it had replaced excluded those rows by an integer column.

**Fix.** A filter hash covers only the values that are uncompressed and have at most 200 bytes, which the server knows without reading them. The scan computes the full hash only for the rows that pass it.

Hashing only the small values was rejected: rows that differ only in a large value would lose their hints.

**Cost.** None for clients. The follower computes two hashes for each removed row. A tenant whose rows differ only in large values is still hashed completely.
A row gets no hint, and is found by its own scan, if the server has compressed one of its values from at most 200 bytes, or from above 64 KB to below.

**Test:** `TestTable_HashScanReadsOnlyLargeValuesOfMatchingRows`, which counts 202 reads of large values in 200 rows without the filter.
The tester's script passed once with the fix. It is not in the suite, because it takes 69 s and its result depends on the CPU.
