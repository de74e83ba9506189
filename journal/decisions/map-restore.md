# Restoring the map

## Problem

Only etcd had the map. After a move, no key function describes the layout, so intact shards were unusable without the controllers' disks.
Reading the code showed two more faults. A surviving process ignored a new etcd cluster until its revisions caught up, and then mixed both.
An agent deleted every instance whose layout ID a new map had passed.

## Where the state is stored

| Option | Decision |
|---|---|
| Snapshots of etcd | A snapshot from before a cut names the wrong owner, so the shards must be read anyway |
| Copy every version of the map to the shards | The decision of a cut would wait for another commit while writes are held |
| Copy the map in the background only | The first guess, and wrong. Routers act on a phase at once: in `retiring` they write reference tables only to the new shards, so a map that returns to `streaming` could roll back to stale rows |
| **Copy a phase or a migration's proposal before it takes effect, and derive the owners from the fences** | Chosen. A cut writes no copy |

The copy that must precede a step goes to any one serving shard, because a restore reads all of them. Waiting for all would let one absent shard block a rollback.
The others get it within a second, so that they can name a missing shard. A copy whose compare-and-set then fails is superseded before the next cut.

Managed instances cannot start without their groups, so each agent keeps those in `inventory.json`.

| Option | Decision |
|---|---|
| Sync the file before each step of an election | Two more `fsync` calls in each step of every failover |
| Write it in the background, and elect every primary anew after a restore | Restarts 320 primaries that may be serving |
| **Write it in the background, and elect only if a history file is newer than the record** | Chosen. PostgreSQL syncs that file before a promotion |

## An unfinished cut

The fences do not show whether a cut with every shard closed was committed or aborted, and a surviving agent can apply either decision at any time.
So the restore first makes every shard refuse the lost epochs' steps, and only then reads the fences. A range that is closed everywhere returns to its last owner.

Raising each range's version would refuse those steps too, but it erases which side closed last, and an interrupted restore could then not be repeated.
A separate minimum, which `set_mode` reads, changes nothing that a statement reads.
That read took 2.7 to 4.0 µs in a loop on an overloaded machine, and a cut has three of them in sequence.

## Counters

The lost store's last epoch and terms are unknown, so the restore adds 1,000,000 to the stored ones. The leader writes a copy at least every 10,000 epochs.
A migration's ID is an epoch and also a 32-bit lock key, which limits a cluster to about 2,000 restores.

## Left as it is

- The verification is void after a restore, because an agent records a recopy only in etcd.
- The event log, the audit log and the watermarks are not restored. Until the next watermark, an election relies on the disk IDs alone.
- Every agent must answer, because an absent one can have the only record of a promotion.
