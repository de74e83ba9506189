# Transactions that read on a second shard starved that shard's other statements

Found by an independent tester (a model).

**How it showed.** 120 clients updated a row on one shard, and then read for 0.2 s on another. An update of another customer on that shard got `53300` after 10 s.

**Cause.** Holders are served first, and their queue was never empty. Only a holder that could wait for a lock admitted a request that it had overtaken.

**Fix.** Every holder admits such a write. A holder that reads admits such a read too, since it can have the reserve for reads.

**Cost.** Up to half of the limit can be in use beside the holders that exceed it, as for writes. A holder's admission searches up to two queues. Not measured.

**Tests:** `reading-holders-starve-other-requests` and `TestAdmission_ReadingHoldersDoNotStarveOtherRequests`.
