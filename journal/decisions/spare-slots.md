# Keeping a stream's slot through a failover

## Problem

On PostgreSQL 15 and 16 every failover lost the slot and copied the source again: hours for 3 TB. On 17 and 18 so did a failover before the slot's first synchronization.

## Options

| Option | Verdict |
|---|---|
| Synchronized slots, accelerated by the agent | Only from 17. The acceleration is removed; `FAILOVER` stays only on attached shards, for standbys that no DSN lists |
| Write the slot's file at the promotion | Needs a restart of the new primary. Not built |
| Copy the primary's file to a standby, as Patroni does on 15 | Without the primary's serialized snapshots, the decoder can become consistent after the confirmed position, and silently skips transactions. Not built |
| A slot on every standby at all times | No restart on 15, but decodes all WAL outside moves. Not built |
| **An independent slot on each standby, during a move** | Plain SQL from 16, so it also serves attached shards. On 15 the agent writes a file for the end of the primary's WAL |

On 15 the slot counts only if an advance logs a consistent point before its position. `TestRestore_RefusesASlotThatWouldSkipATransaction` has a slot that does not.
The catalog rows of unconfirmed transactions are kept by the primary's own slot, and older ones by `hot_standby_feedback`. If both were lost, 16 invalidates the slot.
On 15 the decoder should then fail with an internal error, which the reader now treats as a gap; that case was reasoned, not tested.

## Measurements

All are from an overloaded machine (load average 100 to 190 on 32 cores).

| | |
|---|---|
| From a healthy cluster to usable slots on both standbys | 0.3 s on 18 and 0.5 s on 15; after a wiped replica 1.4 s and 3.6 s |
| An advance over 333 MB of WAL (100,000 rows) on 15 | 0.2 CPU-seconds |
| Copies repeated in one audit on 18, with 24 faults | None besides those of `resync` |

Each advance reads from the restart point again, which a long transaction holds back. So the delay between two is four times the last one's duration, from 3 to 30 s.

## A new spare slot on an idle shard

An endurance run copied a shard again after its second failover in 24 s. The rewound standby had had its new spare slot for 21 s, but that is usable only once the stream has passed it,
and an idle stream advances only after 256 kB of WAL. Advancing it on a timer would keep an idle cluster committing forever. So the keeper now asks the reader to reach that position.

## Wrong guesses about Patroni 3.0.2

- `plan` first created an inactive slot and watched it for a cycle. Patroni kept it even without `ignore_slots`, because it lists the slots only after some events, such as a restart. `plan` now reads `patroni.dynamic.json`.
- `ignore_slots` seemed enough from 16. But `hot_standby_feedback` is off by default, and pruning of `pg_class` invalidated the slot 3 s before a switchover.
- Patroni did not recreate its permanent slot after `abort` had dropped it. The end of a move now leaves it, and the agent keeps advancing it.
