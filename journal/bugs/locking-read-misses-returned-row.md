# A locking read with LIMIT misses a row whose key changes and changes back

Found by an independent tester (a model). `SELECT ... WHERE id = 7 ORDER BY id LIMIT 1 FOR UPDATE` returned no row while two transactions changed the row's shard key and restored it.

**Cause.** A candidate's identity includes its shard key, and an identity that one fetch had missed was never fetched again.

**Fix.** A missed candidate that a later list still has is fetched again. If that happens once more, the client's statement runs undivided, which follows row moves itself.
Repeating without a bound would not end for a row that a policy for `UPDATE` hides, and `40001` would be a false error there.

**Cost.** In those two cases each shard locks up to `LIMIT` rows. **Test:** `locking-read-with-limit-misses-returned-row`.
