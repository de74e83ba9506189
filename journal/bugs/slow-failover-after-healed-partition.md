# A failover after a healed partition exceeded 3 s

Found by an independent tester (a model), and by `TestFailover_PowerLossAfterAHealedPartition`, which failed in some runs.

| How it showed | Cause | Fix |
|---|---|---|
| The test waited 3.06 to 3.23 s | The rewound standby reconnects under the name that acknowledges, and already has all WAL. Its only report then reaches the walsender before the state `streaming`, which releases no commit. The next report follows after 1 s, because the waiting primary writes nothing | When a standby has caught up, its agent waits for that state and writes a record on the primary |
| 4.8 s, once | A rewound standby becomes consistent in WAL that the primary had not flushed | The agent flushes it after `pg_rewind` |
| 22 to 25 s with a controller on each host | etcd's Raft streams survived the partition in TCP's backoff | A `TCP_USER_TIMEOUT` of 2 s. etcd exposes no socket, so the controller finds them among its file descriptors |
| 4.2 s | The probe and the watch were in the same backoff, or in that of a lost SYN | The same timeout, and a new connection attempt every 200 ms |
| Up to 0.75 s more | The returned replica was a witness only after 1.5 s | One witness must see the whole silence, and the others 0.75 s |

The lease and the watermark are waited for as before.

## Runs

The seconds that writes waited in the subtest "before the former primary has caught up". Four clusters shared 8 cores, where CI has one, on a machine with a load average of 90 to 145.
The former primary diverged in 11 of those 40 runs, so a private variant made it diverge always.

| Code | Test | Waits |
|---|---|---|
| Before | Unchanged, two at once | 1.92, 1.75, 1.70, 1.84 |
| Before | Unchanged | 2.44, 2.00, 2.50, 2.09, 2.11, 3.06, 2.05, 2.42, 1.85, 2.04, 2.46, 2.16, 2.25, 1.87, 1.83, 2.37, 1.98, 1.66, 3.09, 1.82 |
| After | Unchanged | 2.89, 2.50, 1.92, 1.76, 1.87, 2.46, 2.01, 2.42, 1.93, 2.03, 1.88, 1.90, 1.78, 1.82, 1.91, 1.96, 2.08, 2.02, 1.73, 2.02 |
| After | Unchanged, two at once beside one other fault test | 1.87, 2.00, 1.86, 2.07, 1.84, 2.20, 2.04, 2.23, 1.98, 2.14, 2.00, 2.19, 1.76, 1.93, 1.86, 2.21, 2.09, 2.22, 2.01, 2.01 |
| Before | Always diverged | 3.57, 3.52, 2.32, 2.27, 2.37, 3.00, 3.56, 2.34 |
| After | Always diverged | 3.18, 2.35, 2.55, 2.41, 1.93, 2.01, 2.00, 2.51, 2.16, 1.91, 1.96, 2.25 |

The three `power-loss-*` scripts waited 4.20, 24.61 and 2.94 s before, and 1.55, 1.64 and 1.75 s afterwards.

**Not fixed:** with three replicas, the diverged one is the only standby, so commits wait for its rewind. `pg_rewind` took 0.25 to 1.0 s here, and grows with the WAL since the last checkpoint.
The subtest's time limit is therefore an expected failure. Acknowledging from a second copy of the WAL beside the data would remove that wait, but that copy would have to vote too. It was not built.

**Wrong guess:** TCP's backoff was suspected for the test's failures, but its power loss follows the partition by 6 s. All failed runs before the fix whose logs were read had a rewind and the pause of 1 s.

**Cost:** a connection between controllers, or from an etcd client, is replaced after 2 s without an acknowledgement. Each attachment of a standby writes one WAL record. Not measured.

**Tests:** the scripts, `TestRequestAcknowledgement_SendsWALWithoutWaitingForTheStandby`, package `tcputil`, and `silence_after_healed_partition.txt`.
