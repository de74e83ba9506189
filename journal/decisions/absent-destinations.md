# Absent and slow destinations

**Problem.** A slot was confirmed up to the lowest watermark of all destinations, and one queue could fill the reader's memory. So one of 256 shards that was down
stopped every stream, and after minutes cost every source its slot and its copy. A reader could not even start without all destinations.

## Changes

| Option | Outcome |
|---|---|
| More retained WAL alone | The other destinations still stop. |
| A second slot for the absent ones | Not built. It retains all WAL for a fraction of the changes, and decodes it twice on the primary. |
| Discard the changes, and copy that pair again | Not built. It reads every source completely for each absence. |
| Files on the agent's disk | Not built. A failover of the source, or a new agent for an attached shard, loses them. |
| A table on the source | Chosen. It is replicated in the same WAL as the changes, so it cannot outlive them or be lost without them. |

- A segment states "all changes after A up to B". Segments without changes advance the slot too, so a missing segment and a slot that is ahead of a watermark are the same gap.
- The source records its generation, so a restart needs no destination, and one that missed the beginning of a generation begins it on its return.
- A destination that answers within 1 s is spooled only while the undecoded WAL is 3 s old and grows. A rule on the lag alone would write every catch-up after a restart to the primary again.
- The spool stops at `max_slot_wal_keep_size`, and on a low disk. The slot then holds the changes as before.

**Wrong guess.** One write is limited to 2 MB, and writes were 1 s apart unless half of the memory was used. After a 120 MB transaction for a blocked destination,
26 MB were still in memory after 15 s, and held the slot. The interval now starts only when a write has emptied the queue.

## Rows

A destination that leaves a request unanswered for 3 s, while another has nothing to load, is left out of the pass. It rejoins when it answers,
and a later pass reads only the blocks that it lacks. Each destination finishes its copy, builds its indexes and drains its inbox on its own.

Dropping every batch that waits too long was rejected by reasoning, not measured: when the destinations are the bottleneck, the source would run at the speed of the fastest,
each of the others would miss different chunks, and the next pass would read nearly everything again. So a moderately slow destination still sets the pace.

**Not solved.** The snapshot of the tables without a primary key stays open until the last destination has them. A restart of the reader before that copies the source again.
