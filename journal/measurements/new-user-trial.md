# A new user's trial

A model made this trial with only README.md, docs/runbook.md and docs/attach.md, to which the runbook links. It read the source afterwards.

## Method

Two PostgreSQL 15 servers without standbys had a help desk schema of 4,000 rows, placed by `user_id % 2`: an enum, `citext`, `jsonb`, a trigger, a view,
a cascading foreign key and an interleaved sequence. One libpq client ran inserts, transactions, deletes and reads through a router, about 50 operations/s.
It checked each read against its own acknowledged writes. At each check it stopped, and its record (each ticket's keys, revision and comment count) was compared with the shards, read directly.

| Step | Result |
|---|---|
| Attach, move to 3 managed shards by `org_id`, cut one tenant, roll back, cut everything, abort | 1,510 operations, no error, slowest 62 ms; all 2,215 tickets equal |
| Start and abort again, move to 3 attached PostgreSQL 18 servers, retire | 1,154 operations, no error, slowest 46 ms; all 2,384 tickets equal |
| `cluster detach`, as in step 7 of the runbook | **Every later request failed.** No row was lost, and the old shards' schema dumps were as before the attachment |

The machine was shared. Shard and plan files with CRLF and a byte-order mark worked. Wrong key columns, swapped or repeated shards, wrong passwords and commands out of order were all refused with their cause.

## The outage

The runbook said that `cluster detach` cleans the old shards. It detached every attached shard, so after a move to the user's own servers it also took the new ones from the routers.
Nothing could undo that: `cluster attach` needs a key function, and none describes ranges that a plan chose. The practice shards move to managed targets, which hid it.

| Option | Verdict |
|---|---|
| A warning in the runbook | The default would still end the service |
| A confirmation | It offers no way to detach only the old shards |
| Always require a flag for the current shards | Breaks the documented way to undo an attachment, which the applications survive by connecting directly |
| Require `--all` for current shards that a move has filled | Chosen. Repeating the command is harmless too |

## Smaller findings

| Finding | Change |
|---|---|
| The grants, run in database `postgres`, left a refusal whose remedy was the statement just run | The message and the manual name the database |
| An unknown key gave `not found in type main.attachmentFile` | No Go type; a remedy |
| An unset password variable gave "lacks a name or a password" | Its own message |
| A wrong key column that exists gave "check the key function and the order" | The remedy names the column and the shard count |
| A failed attachment was followed by "create one with `cluster up`" | It also names `cluster attach` |
| `plan` showed "writes: none" at about 35 write transactions/s | It says that the rate was too low to sample |
| Nothing in the runbook on servers without standbys, on repeating `--targets`, or on keeping the routers | Added |

## Not changed

- A file that lists one of two shards attaches, because every row fits `value % 1`. A move would omit the other shard's rows. The manual now says so; a sequence's increment could reveal some cases.
- Shards detached with `--all` cannot be attached again, although the map still has their layout.
- Attaching reports problems in rounds (grants, failover, key, rows), so a misspelled `function` appears only once the servers are in order.
- `cutover --percent 10` at 50% succeeds, moves nothing, and does not say so.
- After `retire`, `abort` and `rollback` suggest `reshard start`, and do not say that the move is final.

## Second trial

Repeated after the restricted role and the controllers' disk rules, as an ordinary OS user on PostgreSQL 18, with the archive of 6ba4af0 and a build of a `file://` clone.
Root built both. Everything ran on 10 cores that other work also used, at a load average of 22 to 52.

| Step | Result |
|---|---|
| `pgrekey demo` from the archive | PASS, slowest write 1.2 s |
| `pgrekey demo` from the clone | First **FAIL**, beside a release build and another cluster: 10 writes took over 2 s, at most 2.3 s, with no client error or wrong row. Then PASS, slowest write 1.9 s |
| Every command block of the runbook | No failure; 40,001 rows after the second move |
| The README's local cluster | No failure up to `retire`, which asks for a confirmation and changed nothing without input |
| Three controllers started by hand, with half of the ranges moved: `trust-disk` on a copied directory, then two empty disks and `--force-new-cluster` | The controllers recovered; the move was verified and retired with every row |
| `systemd-analyze verify`, with the archive's binary as `ExecStart` | No finding. The units were not started |

| Finding | Change |
|---|---|
| A controller with an empty disk advised `trust-disk`, which has no effect on it | It advises `--force-new-cluster` on the remaining controller |
| Nothing said how to pass that flag once under systemd, or that a waiting controller is shown as `unreachable` | Added to the manual |
| A switchover of a shard without writes timed out after 2 min during a move. The slot is confirmed only after each 256 kB of WAL (`idleAdvanceBytes`), so its `catalog_xmin` stayed behind the standby's, which could not keep it. With under 50 inserts/s, a switchover took 2.4 s | A standby that lacks the slot makes its primary write 32 kB of WAL twice a second. The switchover then took 4.7 s right after the start (`TestSwitchover_OfAShardWithoutWritesDuringAMove`) |
