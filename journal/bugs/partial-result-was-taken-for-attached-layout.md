# The result of a partial move was taken for the layout that was attached

Found by an independent tester (a model).

**How it showed.** After `--source-shards` and `retire`, `cluster detach --yes` detached the serving shards too, and every query failed.
`retire` also admitted direct clients again on a source that kept serving, where they found no row of a moved customer.

**Cause.** A layout with the application's own key function counted as one that no move had changed. A partial move keeps that function, but assigns its buckets to other shards.

**Fix.** The result of a partial move has `is_partial_result` in the map. No released format has such a layout, so no upgrade is needed.
The end of a move admits no direct client to such a layout while it has the application's function.

**Cost.** After a partial move, the abort of a later one leaves the direct logins of its sources denied.

**Tests:** `attach/detach-after-partial-move-detaches-serving-shards`, `direct-clients/serving-source-admits-direct-clients-after-retire`.
