# During a purge, a reused key finds the moved tenant's children

Found by an independent tester (a model). The deletion of a new invoice failed with `23503`, because of outdated copies of another tenant's lines.

**Cause.** An insert parks the former referrers of its key only if it meets their follower parent. The purge deletes table by table in the catalog's order, so children can outlive their parent.

**Open.** Purging children first needs the order in the stored progress, because a migration can add a foreign key between two starts of the purge. It does not cover a table that refers to itself. Neither was tried.

**Expected failure:** `reused-key-finds-unpurged-children`.
