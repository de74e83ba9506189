# An old map reopened a retired layout

Found by an independent tester (a model).

**How it showed.** One controller missed a cutover and the retirement, and the cluster was continued from it with `--force-new-cluster`. `abort` then served the old rows, and `cleanup` deleted the only copy of the later writes.

**Cause.** The workflow never compared the map with the shards.

**Fix.** A leader reads each serving shard's fence and map copy once, before its first step and in the background. A later epoch than the stored map's is recorded in `Map.StaleReason`, because the old map's epoch could catch up.
Commands and steps are then refused with the remedy, `cluster restore`. The shards are read before the map, so a current map never looks stale; a tentative copy may be one epoch ahead.

Waiting for every shard was rejected: `abort` must finish without a lost new shard. So a stale map goes unnoticed while no shard that saw the later map answers.
The opposite case, a shard that is older than the map after an asynchronous failover, is still open.

**Cost.** Two connections to each shard after a change of leader. A shard that has not answered this leader adds 0.5 s to each step. Not measured.

**Tests:** `stale-controller-abort-reopens-retired-layout` (passes by the refusal), `stale-map-is-replaced-by-restore`.

## The old map's epoch caught up

An independent tester (a model) found that about 30 commands while the shards were down raised an old map past their epochs. `abort` then reopened the retired layout, and `cleanup` deleted the later writes.

A controller that starts by `--force-new-cluster` or `trust-disk` now sets `Map.IsUnconfirmed`, without raising the epoch. The store refuses every other change of such a map, and `cleanup` and the steps wait.
The leader clears the field when every shard of one layout has shown no later epoch. Each cut changes a shard of both layouts, so that suffices, and a lost shard blocks no move.

| Rejected | Reason |
|---|---|
| Check only in `recordCommand` | Blocked reasons, disk levels and migrations raise the epoch too |
| Compare with the epoch at the start | The resolution of a pending cut raises a shard's epoch legitimately |
| Raise the epoch by a large step | The shards would then accept the old map's routers and steps |

**Not covered:** a map that still needs an upgrade, and a controller that is killed between the start of its etcd member and that write.

**Cost.** After those two commands, no command or cut proceeds until a layout answers. Not measured.

**Test:** `stale-map-catches-up-while-shards-are-down`, which passes by the refusal of `abort`.

**Later fix.** A file records the override before etcd starts, and a map of an earlier format is marked too (`stale-map-of-first-release-catches-up`).

**A killed start.** A controller that was killed as its etcd opened the client port, and restarted without the flag, never got a leader. etcd appends the removal of the other members
to its log at once, but stores the commit index only when it campaigns. The next start therefore waited for the votes of two empty members, which waited for a leader.
The file now records the mode, and the next start repeats the forced one under the same conditions (`stale-map-catches-up-after-killed-start`).
