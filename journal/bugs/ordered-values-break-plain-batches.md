# Ordered sequence values broke plain batch inserts

Found by an independent tester (a model), before any release.

**How it showed.** After the [fix for SQLAlchemy](batch-insert-generates-keys-out-of-order.md), a batch with `RETURNING` repeated keys on attached shards whose sequences overlap, and deadlocked if the sequence had a `CACHE` or was far behind. It also waited for every running insert.

**Cause and fix.** See [value-order.md](../decisions/value-order.md#which-statements). Only a statement with `ORDER BY` draws its values first, and it is refused where sequences overlap.

**Cost.** An unsorted batch is again unordered. `unsorted-batch-generates-keys-out-of-order`, `running-insert-blocks-sorted-batch` and `sorted-batches-deadlock-on-sequence` are expected failures.

**Tests:** `batch-insert-repeats-values-of-overlapping-sequences`, `batch-inserts-deadlock-on-sequence`, `running-insert-blocks-batch-insert`.
