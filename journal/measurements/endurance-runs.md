# Endurance runs of the rewritten data path and election

The copy, the verification, the spool, the spare slots, the rebuild and the election were rewritten in parallel, and had hardly run together under faults.

## Runs

All ran on 32 shared cores that were overloaded, so their latencies measure nothing. Unless noted: `bench endurance`, seed 1, 4 to 16 shards, 0.5 GB on a tmpfs.

| Commit | Version | Run | Load average | Faults, elections | Result |
|---|---|---|---|---|---|
| 5f81c8e | 18 | 6 min, a fault every 5 s | 30 to 270 | 71, 30 | **Failed:** vacuum held back for 89 s. The history passes |
| 5f81c8e | 15 | 20 min, every 30 s | 45 to 290 | 39, 22 | **Failed:** vacuum held back for 15 s; hot rows below 90% in 7 of 24 windows, at worst 241 of 934 updates/s. The history passes |
| 1459cc2 | 15 | 6 min, every 5 s | 75 to 250 | 69, 28 | Passed; vacuum held back for 7 s. One new generation, below |
| f13d481 | 18 | Extended audit, 2 min | 70 to 230 | | Passed: 126,343 operations, 25 base backups, 12 rewinds |
| 8b3e090 | 18 | 16 min, every 30 s; 2 GB, sources on disk with the memory limit | 65 to 290 | 32, 16 | Passed; vacuum held back for 4 s. The check of the hot rows proves nothing: their baseline was only 160 updates/s |
| f13d481 | 15 | 4 min, every 5 s; seed 2, 4 to 3 shards, 0.2 GB | 70 at its start, 64 at its end | 44, 11 | Passed; 4 failovers of old shards, and no source was copied again |

Every command finished, and no verification reported a mismatch.

## Faults found

| Fault | Found by | Fix |
|---|---|---|
| **Lost commits on 15.** A standby that had restarted for its spare slot still counted as caught up, so it could vote during its replay. But a new postmaster reports its replay position as the end of its WAL. | Reading the two changes together. Before the fix, the test lost 10 of 10 rows in one of two runs; it now waits 3 s for the election, not 2 | It votes after its replay. Dropping `IsCaughtUp` instead would also work, but the election could then wait 5 s for a third vote |
| A wiped replica's slot kept its `xmin` for the whole rebuild, because only unused slots were cleared and the agent's receiver used it. | The first two runs | The agent clears it before it uses the slot |
| After a host's absence, its standbys did not stream for 6 s. The terminated walsender blocked on a full socket. | The first run's logs | A second signal |

## Not fixed after those runs

- **Hot rows.** Every slow window was at a load average above 100. At 225, the hot primary's 42 backends ran on 1.1 of their 3 cores while 20 of them waited for a core.
  That explains the loss, but only an idle machine can show that nothing else contributes.
- **Agent memory** of 380 MB is no evidence of a leak: `GOGC` is 400 under a limit of 400 MiB. In 20 minutes the peak was 393 MB, and it fell to 133 MB while streaming.
- A new shard that failed over 3 s after phase `reversing` began started a new generation. It owned no range, so no row was copied.
- With 16 new shards, only 5 of the first three runs' 80 elections were of old shards.

## Runs on virtual machines

Each run had its own machine of 8 cores and 32 GB for all 60 instances. The default load (20 hot rows, 300 + 1,500 requests/s) saturated it, and two such rehearsals were stopped. The sizes were then:

```
bench endurance --gigabytes 1.76 --targets-in-memory --source-cores 1.1 --hot-rows 5 --write-rate 80 --read-rate 400 \
  --up-argument=--postgres-setting={wal_keep_size=32MB,max_wal_size=64MB,shared_buffers=32MB}
```

The hot source has 1 GB and 502 MB of memory, and uses 0.54 to 0.72 cores without a move. Its hot rows take 250 updates/s, so their limit is 225.
The runs with a fault every 5 s had 1 GB on disk and no memory limit, and no 30 s in which to check the hot rows. The runs of 8 minutes had 1 core and 100 + 500 requests/s.
A commit names the newest change of a build, most of which were made before a rebase. Every finished run passed the history check, with flat memory.

| Commit | Version | Run | Faults, elections | Vacuum held, work repeated | Worst hot rows | Result |
|---|---|---|---|---|---|---|
| ec9f46b | 18 | 8 min, every 30 s | 17, 4 | 2 s, 7 s | 66 | **Failed:** hot rows in 5 of 10 windows |
| ec9f46b | 18 | 8 min, every 5 s | 92, 49 | 7 s, 7 s | | Passed, but 2 new shards were copied again |
| 5bef8ae | 18 | 10 min, every 5 s | 116, 65 | 7 s, 4 s | | Passed, but 1 new shard was copied again |
| 5bef8ae | 15 | 20 min, every 30 s | 39, 26 | 7 s, 4 s | 219 | **Failed:** hot rows in 1 of 24 windows, during a migration |
| 667964d | 18 | 10 min, every 5 s | 114, 62 | 7 s, 8 s | | Passed |
| dda03fc | 15 | 20 min, every 30 s | 39, 18 | 7 s, 4 s | 233 | Passed |
| 3cfa620 | 18 | 20 min, every 30 s | 39, 20 | 7 s, 6 s | 241 | Passed, with the verification behind the copy |
| 5bef8ae | 18 | 90 min, every 30 s | 169, 67 | 7 s, 9 s | 217 | **Failed:** hot rows in 1 of 109 windows, during a migration that stalled them for 5 s |
| 5f16c43 | 18 | 90 min, every 30 s | 169, 120 | 7 s, 8 s | 240 | Passed |
| dda03fc | 18 | 90 min, every 30 s | 165, 103 | 7 s, 10 s | 242 | Passed |

| Fault | Fix |
|---|---|
| A silent standby kept its slot's `xmin` until `wal_sender_timeout` (60 s). A shorter timeout would also disconnect the only standby that acknowledges | The primary's agent ends the walsender of a standby that is behind the other and silent for 4 s |
| The hot source's cgroup had a quota, but the weight of one instance in 60 | The benchmark reserves its cores. Longer runs followed, so this change was not measured alone |
| A failover to a new spare slot copied an idle shard again | See [spare-slots.md](../decisions/spare-slots.md) |
| A migration holds its lock for 0.2 s of catalog queries on each shard. With 20 shards on 8 cores that was 4 to 6 s, in which the waiting statements presumably filled the pools | Only one shard of each layout runs the two largest queries. On 15, the two migrations after the copy went from 9.0 and 10.4 s to 4.7 and 4.8 s; the earlier run also had more steal time |
| The benchmark reported a hold of 37 s, 5 s after a failover. I infer that the restarted standby had sent the `xmin` of an old checkpoint | It counts an `xmin` from its appearance |

In the 90-minute run, the absent host had three primaries. After 10 minutes, none of its replicas needed a base backup.
