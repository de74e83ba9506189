# The result of a partial move was taken for the layout that was attached

Found by an independent tester (a model).

**How it showed.** After `--source-shards` and `retire`, `cluster detach --yes` detached the serving shards too, and every query failed.

**Cause.** A layout with the application's own key function counted as one that no move had changed. A partial move keeps that function, but assigns its buckets to other shards.

**Fix.** The result of a partial move has `is_partial_result` in the map. No released format has such a layout, so no upgrade is needed.

**Cost.** None.

**Test:** `attach/detach-after-partial-move-detaches-serving-shards`.
