# Reads by the controller, and the new shards' caches

**Problem.** After the copy and the verification had moved to standbys, these still read serving primaries.

| Read | Before | Now |
|---|---|---|
| Samples of a plan | Up to 32,768 pages in one statement | A standby; 2,048 pages per statement if the table is large |
| Its comparison of reference tables | Whole tables, while their writes were held | A standby, in intervals of 20,000 keys. Only an interval that differed is read under the hold |
| The copy of reference tables | One snapshot | A standby, in chunks of 16 MB. Their writes are still held throughout |
| The placement check of `attach` | One statement per table | A standby, in chunks of 16 MB |
| Its comparison of generated keys, and the search for a tenant | Pages or a sample | The same, on a standby |
| Sequence maxima, rows of the WAL sample, `pg_dump`, restored constraints | Index probes or catalogs | Unchanged |
| Checksums of materialized views | One statement on the primary | Unchanged |

Package `bulkread` could not serve: it commits barriers, and `attach` must change nothing before its checks pass.

**Caches.** A verification's TID range scans use no ring buffer, so they evict a new primary's indexes just before its first traffic.
`pg_prewarm` is an extension that the old shards lack. Index-only scans need none: with 32 MB of buffers and 100,000 rows, 400 lookups missed
404 index blocks after a scan, and under a tenth of that after 42 ms of such scans (one run, overloaded machine). The effect on latency was not measured, and heap pages stay cold.
