# `cluster up` deleted a cluster whose first start was interrupted

Found by an independent tester (a model).

**How it showed.** The first `up` got SIGHUP while it waited for its routers. The cluster kept serving, and the next `up` deleted it.

**Cause.** `is_initialized` was written last, and its absence was taken for a directory without data.

**Fix.** It is written right after the map. If it is absent, `up` starts the processes and deletes the directory only if the controllers have no map.

**Cost.** Negligible by reasoning; not measured.

**Tests:** `interrupted-first-up-deletes-cluster-at-next-up`.
