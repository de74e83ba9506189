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

**Still open.** An independent tester (a model) found that `compareEpochs` compares only numbers, and that commands are accepted before any shard was compared. About 30 commands while the shards are down raise an old map past their epochs.
`abort` then reopens the retired layout, and `cleanup` deletes the later writes (`stale-map-catches-up-while-shards-are-down`, an expected failure). Not yet attempted.
