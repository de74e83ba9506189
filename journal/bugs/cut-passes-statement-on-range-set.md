# A cut passes a statement on a set of ranges

Found by an independent tester (a model), with plain use and no fault.

**How it showed.**

- A cut discarded the row locks of a multi-row `ON CONFLICT DO UPDATE ... WHERE`, so two clients held one row and an acknowledged update was overwritten.
- A multi-row `ON CONFLICT DO NOTHING` that waited through a cut conflicted with a follower row, and omitted its own.
- An `UPDATE` that waited for a row skipped it, if the holder changed its key into a range that the shard had gained meanwhile.

**Cause.** The write assertion does not lock a set of ranges. It relied on the statement's filter and on the row trigger. An `INSERT` has no filter, and no trigger fires for a row that `ON CONFLICT` skips.
The filter has the ranges of the router's map, so it took the row in the new range for a follower row.

**Fix.** An `INSERT` on a set locks its ranges first, or the whole shard if they are more than 64. Any other write or locking read on a set is repeated if, during it, the shard has gained a range and a key update has stored a row there.

A second tester found two faults of the first version:

- It repeated a write after any gained range, so a write of 2 s never finished beside one cut per second. The row trigger now records the entry of a row. A check inside the filter would miss the early filter and the trigger filter.
- It locked the ranges of the proposed rows. Under an index without the new key, the stored row can be in another one, so such an `INSERT` now locks the whole shard.

A third tester found that this lock made every cut roll back an open `ON CONFLICT DO NOTHING`. Only a `DO UPDATE` with a condition, or with a trigger that can skip its row, now takes it.
That left out an upsert inside a trigger, and a cut lost an update (`cut-ignores-row-lock-of-upsert-in-trigger`). Any statement that can reach such an upsert now takes the lock too.

**Cost.** One more step for such statements during a move. A cut also waits for a transaction that has inserted into more than 64 other ranges of the shard,
or has such an upsert. Every cut of the shard holds that upsert. Not measured.

**Wrong guess:** that the search for a generated key has the same flaw, since the router judges a found row by its own ranges after a wait. The search always asserts a set of ranges, after its last wait and in a new snapshot,
and that assertion fails once the shard has gained a range. `TestKeySearch_FailsIfTheShardGainsARangeDuringItsWait` opens a range during the wait, lets the awaited writer store the key there, and gets that refusal without any change.

**Tests:** `cut-ignores-row-locks-of-conditional-upsert`, `insert-on-conflict-skips-row-after-waiting-through-cut`, `write-skips-row-that-enters-newly-cut-range`,
`cut-ignores-row-lock-of-upsert-on-generated-key`, `cuts-of-other-ranges-repeat-slow-write`, `cut-rolls-back-upsert-of-other-range`,
`cut-of-other-range-fails-repeatable-read-upsert` and `TestLockRangeSet_ExcludesAFreezeWithABoundedNumberOfLocks`.
