# One large `DELETE` in a table without a primary key blocked the rollback

Found by an independent tester (a model).

**How it showed.** After the deletion of 20,000 of a tenant's 200,000 rows, `rollback` had not finished after 60 s.

**Cause.** The applier deleted each row by its own statement, which read the tenant's rows up to the match.

**Fix.** If a batch removes 32 or more rows with equal values in the indexed columns, one cursor finds them by a hash of their text, and stops at the last.
Each delete first tests that `ctid` with the exact condition, and otherwise scans as before. So the hash cannot select a wrong row, and parking and the detection of a missing row are unchanged.

One `DELETE` that joins the table with the removed rows was rejected without a trial: its plan depends on an estimate of the tenant's size, and it would repeat the rules for equality and for parked rows.

**Cost.** None for clients or for tables with a key. A row of such a batch costs the follower one more statement. Changes that differ in an indexed column still scan separately, even if that index is partial and cannot serve them.

**Tests:** `keyless-delete-of-large-tenant-blocks-rollback` and `TestWorkflow_RemovesManyKeylessRowsExactly`. `TestWorkflow_PreservesEveryType` passed once with a threshold of 1 row.

Its first version [read every large value of the tenant](keyless-scan-read-large-values.md).
