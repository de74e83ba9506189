# A slow disk of a controller blocked failovers

Found by an independent tester (a model). With 0.27 s for each `fdatasync` of one of two running controllers, a shard had no primary for over 100 s.

**Cause.** A new leader decided nothing until it had written the watermarks. That write began from revision 0, because the cache lacks the key. After a second attempt it searched all versions of the key, and failed at the compaction.
Also, each request was canceled after 250 ms and repeated with a slightly longer timeout, and each repetition added to the slow disk's work.

**Fix.** The leader only reads the watermarks before it decides, and a write reads its base first. An unanswered attempt continues beside the later ones, and the first answer counts.

| Each `fdatasync` | With the first two changes | With all three |
|---|---|---|
| 0.27 s | 9 s | 6 s |
| 0.6 s | over 40 s | 25 s |
| 1.5 s | over 40 s | 20 s |

Those are the times to the first write after the crashes of the leader and a primary, in one run each.
Above Raft's election timeout of 0.4 s, the fast member keeps losing the leadership until the slow one has it, whose ticks stop during a sync. That took 7 to 20 s, and etcd cannot change the timeout while it runs.

**Cost.** One more etcd read each second. None for statements.

**Test:** `failover/slow-controller-disk-blocks-failover`, `TestCallWithRetry_AcceptsTheLateAnswerOfTheFirstAttempt`.
