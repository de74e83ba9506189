# A bulk insert delayed a cutover by over 90 s on a busy machine

Found by CI: `rollback-loses-row-that-moved-and-returned` timed out in its last `cutover`, while 16 scripts shared 32 cores. The logs were not kept.

**How it showed.** With the whole cluster on one core, the cutover after an insert of 1,000,000 narrow rows took 77 to 88 s. It takes 15 s on six idle cores.
The stream advanced throughout, and no worker restarted. The probe's timeout of 10 s repeats only its barrier, so it was no livelock.

**Cause.** The applier's workers spent 24 to 29 s of CPU time on these rows, half of the cluster's. They ran one `INSERT` for each row,
and the lookup trigger then ran three queries for it, although all rows had the same entry.

**Fix.** A worker stores 100 or more inserts into one table with one `COPY`. If that fails, the coordinating session repeats its rows as statements, as after any failure of a worker.
A second change, in the table below, was reverted: the lookup trigger omitted its call if the applier's previous row had the same entry. A move that an earlier release had started kept the former trigger in its deferred DDL, so an upgraded shard differed from a new one.

| One core, shared machine | The last `cutover` | CPU time of the cluster |
|---|---|---|
| Before | 88, 84, 77 s | 70 s (the third run) |
| `COPY` | 58, 60, 60 s | 51, 53, 53 s |
| Also the trigger | 43, 53 s | 38, 46 s |

The rest is flat: 6 s for the walsender, 6 s for each of the two agents, 6 s for the workers, 2 s for the reverse walsender, and 7 s for the three controllers.

**Cost.** A row with a new entry of a non-unique lookup index computes that entry three times on a follower, and any other writer compares its session user. Neither was measured.
A table with a column in text format still gets one statement for each row.

**Wrong guess.** Under load, workers exceed their `lock_timeout` while they wait to extend the table. That happened twice in a run, and cost little.

**Test.** `TestWorkflow_AppliesManyInsertsInFewStatements`.

**Open.** Rows of a table with a deferrable constraint pass through its parked table on one session, at about 8,000 narrow rows per second, so the same insert exceeded 90 s on three busy cores.
With the cluster on one core, preparing the statements of one 8 MB request also exceeded the applier's idle timeout of 1 s once, and the applier restarted.
A limit of 16,384 changes for a request avoided that restart in one run, and left the rate unchanged. It is not built, because its effect on the drain of a spool is not measured.
