# A key update's delete of its own follower row was replicated

Found by an independent tester (a model).

**How it showed.** In 0.1.0, a row whose key was updated across the layouts and back shortly before a cut was missing after the next cut.

**Cause.** The key update deleted its follower row by an ordinary logged change, and relied on the range's owner to discard that. After a cut the destination was no longer the owner, and deleted the row that had returned.

**Fix.** A writer now parks such a row between two markers, and the reader omits that delete ([parking](../decisions/parking-follower-rows.md)). So an owner that a cut has closed receives no such delete either.

A move that 0.1.0 began can have lost follower rows already, and its WAL can still hold unmarked deletes. If a range has ever moved, the upgrade therefore requires a verification before the next cut in either direction.
That verification first sends a barrier through every stream, also those of shards that own nothing. Until one has passed, no verification counts for a cutover. A rollback waits 10 s for it and then continues, because a broken forward stream must not prevent a rollback.

**Rejected.** The reader drops older changes to ranges that its shard does not own. That needs the ownership at each position of the WAL, and would not find the rows that are already lost.

A [replication origin](consumer-sees-parking-as-delete.md) hides that delete from downstream consumers.

**Cost.** One verification after an upgrade between cuts, also before a rollback. `abort --skip-verification` omits it.

**Tests.** `rollback-loses-row-that-moved-and-returned`, `abort-loses-row-that-moved-and-returned`, `key-updates-before-rollback-lose-rows`, `late-eviction-deletes-row-after-rollback`,
`keyless-row-moved-and-returned-is-lost`, `eviction-deletes-other-row-of-deferred-constraint`, `TestWorkflow_DrainsEvictionsBeforeItVerifiesACutover` and `TestUpgrade_VerifiesFollowerRowsBeforeTheNextCut`.
