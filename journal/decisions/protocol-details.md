# Protocol details of 0.2.0

**Problem.** The manual had grown to about 44,000 words, and mixed what an operator needs with steps, tuning constants and past runs.
It now keeps what an operator can observe or change. The runs are in [measurements-0.1.0.md](../measurements/measurements-0.1.0.md), and the tests in [test/promises.md](../../test/promises.md).

Deleting the rest would have lost the only descriptions that span several packages, so this entry records them as they were. Where the code differs, the code is right.

## Keys, ranges and the map

A **keyspace id** is 64 bits: the high bits of each key column's hash, first column first (64; 32 + 32; 32 + 16 + 16; 32 + 12 + 10 + 10).
The hashes are PostgreSQL's own `hash*extended` functions, computed identically in Go and in SQL. NULL hashes to 0.
In a layout that was attached, the id is the bucket of its existing key function, plus one.
An ordinary tenant is therefore one narrow interval of ids, and a large one can be split by its second column.

A **layout** is a key, a list of shards, and intervals of ids (**ranges**) assigned to them. A shard belongs to one layout for its whole life.
A table may have only a prefix of the key; with none of it, the table is on one shard. A **reference table** has a copy on every shard.

The **map** has the current layout and, during a move, the target layout and the set of its ranges that have **moved**.
A range that has not moved is owned by all old shards together, each having the rows of its part of the old key.
The layout that does not own a range keeps **follower rows** of it: maintained by replication, invisible to queries, unwritable.
Every change of the map is a compare-and-set that raises its **epoch**.

## The fence

Each database records which ranges it serves, in the schema `pgrekey`, so a router with any stale map gets a refusal and never a wrong answer.

| Mode | Reads | Writes |
|---|---|---|
| `serving` | yes | yes |
| `frozen` | yes | refused |
| `closed` | refused | refused |

- Every statement asserts, in its own round trip, one range, a set of ranges or the whole shard, together with the router's epoch.
  The shard refuses it if it does not serve them, or became their owner after that epoch. A read asserts in its own snapshot.
- A writer holds the range's advisory lock in shared mode until it commits. A row trigger takes it for every written row, also for clients
  that bypass the router, and refuses a row whose key belongs on another shard. A freeze takes the lock exclusively.
- Statements that can match follower rows get a predicate that hides them.
- A write that conflicts with a follower row, in a unique index or a foreign key to a reference table, parks that row (see Conflicts). Before the commit
  the router asks the row's owner, and repeats the write if the conflict is real. No write waits for a stream.
- Every change of mode raises the range's version, so a delayed command has no effect.

During a move, `TRUNCATE` is refused, and so are writes to reference tables that bypass the routers. Writes that bypass the routers are counted and delay the first cut, and are refused after it.
Each shard also records a digest of every definition, and its roles, settings, grants and options must equal those of the other shards.
Verification compares them, and each cut compares a cheap version of the catalogs with the verified one (commands.md).

## Streams

Every shard has one **reader** and one **applier**. Old readers feed new appliers (forward), and new readers feed old appliers (reverse), with the same code.

**Backfill.** The reader creates a logical slot, and waits for the transactions that are running. Each table is then read once by binary `COPY`, in chunks of heap blocks (1 to 16 MB) on up to six connections.
Each chunk has its own snapshot, and is sent after a quorum commit behind it. The applier merges the rows of all sources into `COPY` statements, runs up to four at once,
commits each together with the block intervals that it covers, and freezes the rows behind itself. Indexes are built after the last chunk, up to four at once, and foreign keys after the inbox is drained.
If a row violates one, the applier watches that row instead of repeating the scan.
A row that is written meanwhile can be in several chunks or in none: such versions go to the front of the inbox, and the stream repairs the rest.
Tables without a primary key are read in one snapshot, and the stream omits the changes that it contains.

**Scanned server.** A backfill or a verification reads a standby, through the agent on that host. It reads the primary only while commits
need every standby that answers, while every standby fails or lags by 4 s, or if the shard serves no range. No snapshot is exported.

**Pacing.** Each agent times quorum commits on a shard that it is reading. The leading controller sets one rate, at which their mean stays within a margin of the baseline,
and divides it among the hosts by their remaining bytes. Without a leader they run at the floor.
The baseline comes from 0.2 s in every 5 s in which all hosts run at the floor. By default the backfill is never slower than the inboxes fill, which bounds their size. The tail and the index builds are not paced. commands.md has the settings.
For 3 s after any election, no host exceeds the default floor.

**Retention.** On PostgreSQL 16 and later a slot releases confirmed WAL within about a second, and on 15 within 30 s.

**Spare slots.** Each standby of a source has its own logical slot, `pgrekey_spare`. The source's agent advances it every 3 to 30 s, never beyond the stream's slot, and after a failover the reader continues from a copy of it.
A standby of version 15 cannot create one, so its agent writes the slot's file and restarts it once, while the other standby acknowledges commits. That slot is used only if its decoder proves consistent before its position.

**Tail.** The reader decodes its slot at once, and holds each change until a quorum of its standbys has it and it is visible.
While a destination is loading, it stores changes in an **inbox** table, so the slot advances throughout the copy.
Later it applies them directly: coalesced per row, pipelined, and committed with a **watermark** per source. Repeating a request has no effect.
The inbox is drained in the same way, while the tail keeps filling it. A row that the copy missed is fetched from its source, which delays only that source.
Applied rows carry a replication origin whose name starts with `pgrekey_`; readers skip them, and other consumers of the log can too.

**Absent destinations.** The changes of a destination that does not answer for 1 s, or that makes the stream diverge, go to the **spool**, a replicated table on the source, so the slot and the other destinations advance.
The spool stops growing at `max_slot_wal_keep_size` or on a low disk, and the slot then retains the rest. The backfill continues without a destination that stalls for 3 s, and later reads only the blocks that it lacks.

**Group commit.** All sources send to a destination at the same times, and it commits their requests together: every 30 ms, or every 240 ms
from a source that has had fewer than 100 changes per second and destination for 2 s. A barrier or a backlog is sent at once.

**Parallel apply.** A transaction of 256 rows or more is divided among up to 8 worker sessions, which are opened on demand: first the deletes, then the inserts and updates.
Workers commit without waiting for the disk, and the watermark's quorum commit follows and covers them. After a crash in between, the source repeats the changes, which leaves each row as it was.
Tables without a primary key are applied in the watermark's transaction, and so is everything while the applier has parked a row or a table with a deferrable constraint changes.

**Row identity** is the primary key plus both shard keys. The reader uses an existing unique index that covers it as the replica identity,
else a trigger writes the old identity to the log ahead of each update and delete (4 to 6 µs and under 200 bytes). A change without that message stops the stream.
An update of the identity travels as a delete and an insert,
and a trigger makes PostgreSQL log that row's out-of-line values. In a table without a primary key, all columns are the identity (`REPLICA IDENTITY FULL`), and a delete removes one of the identical rows.
Each partition of a partitioned table is a table of its own here.

**Values** travel in binary format. A type without an exact one, such as `xml`, `tsquery` or `isbn`, travels as exact text: a trigger writes that to the log
ahead of each change, and its table is loaded by inserts. Verification hashes that text, and stored generated columns.

**Constraints.** If a check or domain refuses a row that its owner has committed, the applier replaces that constraint, on its shard and until the move ends, with one that binds only clients.
Without a superuser, the restored constraint is `NOT VALID`. A `NOT NULL` that a committed row violates is replaced with a check, and that of a domain remains one.

**Conflicts.** Sources are mutually unordered, so a unique value can arrive at its new row before it has left the old one.
The applier moves such a row to a `pgrekey.parked_*` table and retries 1,024 of them in every transaction. A range with a parked row is not cut; the others are, and verification counts parked rows.

**Recovery.** A restarted reader continues from its slot, and asks each destination what it has.

| Finding | Action |
|---|---|
| The slot and the spool cover every watermark | Continue. An unfinished copy skips the loaded blocks. |
| The slot is lost or ahead of a watermark and its spool, a watermark is not in the server's timeline history, a table was rewritten during its copy, or the copy of a table without a primary key was interrupted | Begin a new **generation** for this source only: its destinations delete its rows in the ranges that it owns, and it copies them again. The deletion is one paced, resumable scan for all such sources, beside the other streams. |

**Memory.** An agent buffers at most 96 MB of rows that it has read, 24 MB for each shard that it loads, and 96 MB of changes (at least 1 MB per reader), whatever the size of a table or transaction.

## The cut

One protocol moves a batch of ranges from owners to followers, in either direction.
The first batch has 1/32 of the ranges (1/8 in a rollback). Later ones grow up to 1/4 or the ranges of 16 new shards, while a cut holds at most about 32 writes and its pause does not double.
New shards that report no stream, fail the probe or fail a cut come last and are retried in turn, so the others move meanwhile. The controller logs the time of each step of each cut.

1. **Probe.** A barrier goes through every stream involved. Unless all arrive within 500 ms, nothing freezes and the status names the lagging source.
2. **Record** the cut as `pending` in the map.
3. **Freeze** on every owner. The same transaction writes a barrier to the log. Reads continue.
4. **Drain.** Each owner's reader confirms that the followers have committed everything before its barrier. Their prepared transactions must then end, and their queued lookup entries are stored.
5. **Close** on every owner. Any refusal aborts the cut.
6. **Decide** by compare-and-set from `pending` to `committed`. This is the commit point.
7. **Open** on the followers. Routers replay what they held.

Each fence change is one autocommit statement, and counts only when the standbys have it. No step relies on a clock for safety. Clocks bound the wait:

| After | Who | Does |
|---|---|---|
| 0.6 s in a freeze | the owner | gives up waiting for open transactions; the cut aborts and is retried |
| 1 s pending | the controller or any agent | aborts the cut |
| 0.1 s decided | each agent | opens or thaws its own shards |
| 1.2 s frozen | the owner's agent | thaws without the map, which makes the close fail |
| 3 blocked freezes | the router | rolls back the blocking transaction with SQLSTATE 40001 |
| 10 s of client silence | the agent | terminates an application transaction that blocks any step of the move |

`model/cutover.pml` checks the protocol exhaustively, and shows that each of six rules is necessary (`make model`).

## Lookup indexes

An **entry** says that a range can have rows whose indexed value has some hash. The hash picks the **index shard** that stores it, among the layout's own shards, so entries are replicated like rows.
Every committed row of a range that the layout owns has a durable entry. A lookup removes the shards without an entry from a fan-out; see lookup.md.

A row trigger enforces this. Each shard keeps **receipts** for the entries that it knows to be durable, and a row with a receipt needs nothing more.

| A row without a receipt comes from | Its entry is |
|---|---|
| A router's transaction | Reported to the router, which commits it on the index shard before the transaction commits or prepares |
| The backfill | Found by a resumable scan after the trigger is created, and sent by the agent to the index shard |
| An applier, also in a resynchronization | Queued by the trigger, and forwarded by the agent every few seconds. The controller flushes the rest before each cut and again after its drain. |
| Anything else | Missing, so the row is refused |

A lookup asserts the router's epoch. The old layout does not maintain the new one's indexes, so the first rollback after a complete cutover raises the epoch of every new shard before it commits.

## Migrations

A transaction with DDL is one two-phase transaction of the client's role on all shards (migrations.md).

1. The router records it in the map, which holds back other migrations, cutovers and changes of phase.
2. Before the transaction uses a table, and before it commits, the router reads the catalogs in it and checks them. It then runs a script that the administrator has approved
   for that transaction id. The script ends the appliers' sessions, and fences, publishes and numbers the new objects.
3. The router records the resulting schema in the map as a proposal, and commits.
4. The leading controller reads the outcome from the shards, and makes the proposal the map's schema or discards it. Readers and appliers restart with it.

During a move, tables and columns are only appended. A change that was logged with fewer columns gets the values that PostgreSQL stored for the existing rows.

## Verification

1. **Record.** The appliers begin to store the identity of each row that they change.
2. **Scan.** Every shard is read once, in chunks. Each row's identity and 64-bit hash are stored on the row's follower. A fault repeats 2 s of one shard's scan.
3. **Compare.** A row that both layouts have once, with the same hash, is verified. Every other row is read again by its key. If it still differs, the owner holds its stream
   at the position of a snapshot while the follower reads the row. Only a difference there is a mismatch.

Reference tables, and tables without a primary key, are compared by row count and checksum in snapshots that all shards take while their writes, or the streams, are held.

The map keeps the ranges that differed or were copied again until a verification of them passes. No cut moves them before that.

## Stored formats

| What | Version is in | Now |
|---|---|---|
| Map, groups, hosts and event logs in etcd | each value | 2 for the map's header, else 1 |
| Schema `pgrekey` in each database, including the inbox's encoding | `pgrekey.shard_state.format_version` | 2 |
| Saved plan | its `format_version` | 1 |
| Data directory | see cluster.md | 1 |

The leading controller upgrades version 1: it repeats the idempotent SQL definitions on each shard, and then raises the map's version. Routers and streams wait for that.

The map is two etcd keys, so that the traffic of a cut does not grow with the shard count.

| Key | Content | Written |
|---|---|---|
| Header, about 1 KB | The epoch, the workflow's state, the definition's ID, and the moved ranges and those of the cut, run-length encoded in the order of their shards | By every update, whose compare-and-set is on this key |
| Definition, in gzip | Layouts, tables, sequences, roles, and the values that a move has for each shard | When it changes, in the header's transaction. No cut changes it |

A process combines a header only with the definition of that ID. It caches the state, and a linearizable read fetches only the keys that were modified since, unless one was deleted.

## Failover

A commit is acknowledged when the primary and half of the replicas, rounded down, have flushed it: `ANY 1` for three replicas.

| An election starts when | After |
|---|---|
| The primary's agent finds it dead or shutting down, or its data directory gone | No delay |
| The primary does not answer the leading controller, while the standbys answer and receive no WAL | 1.5 s |
| The primary's postmaster is stopped by a signal | About 2 s |
| The primary answers, but its WAL reaches no standby | 6 s |

1. The shard's term rises. The old primary's agent kills it.
2. Each agent detaches its replica, resumes its replay, ends the queries that block it, and records the end of its WAL as a vote.
   A replay backlog on one standby delays nothing: the other fetches any WAL that it lacks and wins, and the first one's agent acknowledges commits until the replay has caught up.
   The election waits for a backlog on both standbys, or on one that has not caught up since it or its agent restarted.
3. Unless the old primary is known to be dead, the controller waits out the routers' read lease of 1 s. It counts from the last WAL that the voters received, so after a silence it has usually expired.
4. The replica with the most WAL is promoted and published. The others attach to it, after a rebuild if they need one.

A dead or paused agent starts no election. The other controllers also probe the primaries, so a new leader does not measure the silence anew.
While a majority of the controllers is down, applications keep running, but no shard can fail over.
A primary retains WAL for every absent replica, also for its predecessor, up to `max_slot_wal_keep_size`. Their slots retain dead rows for at most 10 s.
On PostgreSQL 17 and later, standbys synchronize logical slots that were created with `FAILOVER`.

### Rebuilding a standby

The shard's **watermark** is a WAL position that the leading controller has seen on a quorum. It is stored in etcd every second.

| The standby | Is rebuilt by | Meanwhile it votes |
|---|---|---|
| Has diverged, and the watermark is beyond its WAL | `pg_rewind`, in place | Without data, and counts only if all replicas vote |
| Has diverged, the watermark is not beyond its WAL, and the other standby has replayed nothing for 5 s | A base backup beside the old data | With the old data |
| Needs WAL that the primary has removed, or has failed three times to start or to stream | The same | With the old data, if that starts |
| Has an interrupted rewind | A base backup | As during the rewind |
| Has no data | A base backup | As an empty disk |

- A base backup replaces old data only when it is complete and synced. An interrupted agent finishes that replacement before it votes.
- It reads a standby if commits do not need that one, and otherwise the primary for at most half of the time. A crash or a failover repeats about 2 s of it, unless `full_page_writes` is off.
- The agent receives WAL throughout the copy and its replay, so both may outlast the retention. The replica is ready only if its replay is faster than the primary's writes.
- It needs free space for the shard, and for the WAL written until it has caught up. Without that, the agent keeps the old data, reports the error and retries.
- Writes need one streaming standby. So they wait for a base backup if the former primary has diverged and the other standby fails before the watermark reaches the new timeline,
  normally about 1 s after the failover. With `--replicas 2`, a diverged replica always needs a base backup.

### Old and empty disks

An instance always restarts as a standby, so every restart of a primary is an election. It therefore empties unlogged tables, also after `down`.

| Votes | Result |
|---|---|
| Two replicas that have caught up since they started | Decided at once |
| All three replicas, at most one of them empty | Decided at once |
| Two replicas, each caught up or restarted on its recorded disk | Decided after 5 s without the third, or at once if that is a silent primary and one of the two has caught up |
| Two replicas, one of them on a disk that may have been restored | Not decided until the third returns. If its machine is lost, start it with an empty disk. |
| One replica with data | Not decided until another returns |

So one old or empty disk loses no acknowledged commit, however long another replica is absent. With `--replicas 1`, the agent compares the disk with the last probed position instead.

A replica that has caught up records its **disk ID** in etcd: the boot, the mount, and the inode and change time of its data. A reboot, a new mount and a restore of the files each end that proof.
There is none before Linux 6.8, or on file systems other than ext4, XFS, tmpfs and overlayfs.
The winner must also have reached the watermark, which is at most about 2 s old. That detects most cases of several old disks.
The leading controller logs why an election cannot finish.

A controller records a disk ID in its own directory. No timeout lets a disk without it vote:

| A controller starts | Result |
|---|---|
| With its recorded disk ID | It votes at once, and stays a member |
| Without it, beside a majority | It discards its etcd data and rejoins as a learner, in about 1 s |
| Without it, and all the others answer | The two with the longest logs start first |
| Without it, and another is absent | It waits for that one, or for `controller trust-disk` |

A service that gets a new mount namespace at each start, as in a container, never finds its disk ID.
If two of three controllers lose their disks, continue from the third; agents keep the shards' data meanwhile.

## Switchover

```sh
pgrekey cluster switchover --shard shard1_000 --to host2    # without --to: the host with the fewest primaries
pgrekey cluster switchover --host host2                     # all its primaries, as before a reboot
pgrekey cluster switchover --spread                         # equal numbers on all hosts, as after a failover
```

1. The command waits, for at most `--timeout` (2 min), until every replica of the shard is ready and at most 0.1 s behind, and the target has the slot of a running move. The primary takes checkpoints until they are short.
2. The routers hold the shard's new requests, finish its open transactions, and disconnect.
3. The primary shuts down, or is killed after 0.4 s, and an election promotes the target. The old primary returns as a standby.

## Transactions on several shards

Each transaction stores a tag on its shards, and each shard reports a checksum of the tags in the statement's snapshot, before its first row. Statements on one shard do neither.

| Case | Effect |
|---|---|
| The checksums disagree | The router **holds** new cross-shard commits on those shards until the running ones have finished, and repeats the statement. The hold ends before the execution, and delays a commit by at most 0.3 s, also if the router pauses. |
| A row has moved from or to a shard of a statement that does not use all shards | The same, unless the router has already seen that commit. |
| A crash has left a transaction committed on only some of the shards | The statement waits until that is resolved, and fails with `40001` after 10 s. So does a read of a reference table while a write to one is prepared. |
| A shard has lost a commit, as in a restore from a backup | Each router logs an error, and from then on allows for that difference. |

### Commit

The first shard that the transaction locked is its **coordinator**.

| Step | Shards | |
|---|---|---|
| Record | All | Deferred constraints are checked, and the tags are stored. The coordinator inserts a row into `pgrekey.commit_decision`, still uncommitted. |
| Prepare | The others | `PREPARE TRANSACTION` |
| Decide | Coordinator | `COMMIT`. The transaction has committed once the standbys have this. |
| Finish | The others | `COMMIT PREPARED`. Then the client gets its reply. |

That is four round trips, three of which wait for standbys. No controller takes part.
The router's next transaction on the coordinator deletes the decision, or else the agent does within a minute, after it has asked the other shards.

Managed shards have `max_prepared_transactions = 100`. On an attached shard where it is 0, `attach` and `plan` warn, and a transaction that would be prepared there fails with `0A000`.
Its agent logs in as the application's role to finish a transaction, so `pg_hba.conf` must admit those roles from the agents too, unless the administrator is a superuser or a member of them.
A shard whose trigger has notified becomes the coordinator. Notifications on further shards add two round trips.

### Failures

Each agent lists the prepared transactions of its primaries every 0.4 s. For one that it has seen twice, it asks the coordinator.

| The coordinator's transaction | The agent |
|---|---|
| Committed | Commits its part |
| Ended without the decision | Rolls its part back |
| Is open after 3 s, as behind a paused router | Terminates it, unless it is committing |
| Is unknown, because the shard has no primary or no standby | Asks again. The part keeps its locks. |

| The client gets | The transaction |
|---|---|
| Success | Is visible on every shard |
| `08007`, "outcome of the commit is unknown" | Commits everywhere or nowhere |
| `08007`, "has committed, but its part on shard ... is not visible yet" | Has committed. That shard was unavailable for 10 s. |
| Any other error | Had no effect |

A prepared transaction keeps its range locks, also through a restart or a failover. A cut of those ranges gives up after 0.6 s and is repeated. No range or row moves to its shard meanwhile.
The copy and verification wait for it before they take a snapshot. `abort`, `retire`, `cleanup` and `detach` wait for it before a coordinator can be removed.

### Deadlocks

No server sees a deadlock that crosses shards. So a transaction that has locks on another shard waits for a lock for 2 to 3 s, at random, and then fails with `40001`.
If no session waits for it, and the statement is among its first 32 on that shard, the router repeats the statement for 10 s instead. A `lock_timeout` of the session replaces that limit. A statement on several shards that holds no earlier locks is repeated instead, after 0.5 to 1.5 s.

## The router

### Transactions

`BEGIN` reaches no shard. The first statement that needs a lock or a lasting snapshot replays the transaction's modes, settings and savepoints
on its shard, and **pins** the transaction there, as does the first such statement on each further shard. A pipeline up to `Sync` and a multi-statement query are one transaction, as in PostgreSQL.

| | Reads | Writes and row locks |
|---|---|---|
| Single statement | Any shards, which show whole transactions | Any shards |
| `READ COMMITTED` | Any shards | Any shards |
| `REPEATABLE READ`, `SERIALIZABLE` | One shard, from the first statement | The same shard |

A write whose shard is not known from its text runs on every candidate, and pins those on which it changed a row.
A transaction with several pinned shards uses two-phase commit.

Before the pin, and on the other shards after it, each `READ COMMITTED` read runs in its own read-only transaction.
A `SELECT` that calls `nextval`, in or outside a transaction, also waits for one commit through the standbys, so that no failover issues its values again.

### During a cut

Every statement carries the fence's assertion in the same round trip. When a shard refuses it, the router holds the request and retries on each
change of the map, or after 2 to 20 ms.

| Situation | Result |
|---|---|
| Single statement, or a transaction that is not pinned | Held, then run on the range's owner |
| The transaction has locked the range | The cut waits for it |
| A pinned `READ COMMITTED` transaction needs another range | Held behind an internal savepoint, then run on the range's owner |
| Read-write `REPEATABLE READ` or `SERIALIZABLE` | The first statement locks its range; a write to another range gets 40001 if a cut touches that range |
| Read-only `REPEATABLE READ` or `SERIALIZABLE` | Keeps its snapshot on the previous owner and blocks no cut |
| A cut was blocked three times | Transactions that may have held one of its ranges for 250 ms get 40001, unless they are committing |
| A write meets a follower row in a unique index that lacks the new key, or in a foreign key to a reference table | Repeated, and the row's owner decides. No agent takes part. In a transaction such writes run behind a savepoint. The write of a deferred trigger gets `40001`, and so does one that skips a row four times without a visible conflict |
| `ON CONFLICT DO NOTHING`, a conditional `DO UPDATE` or a deferrable constraint uses such an index, or a trigger that can ignore a conflict writes its table | Commits in a second round trip, between the first and the last cut |
| The router's map is stale | Held until the map arrives; 40001 after 10 s |

#### Warm connections

So that a cut meets no handshake or cold cache, a router prepares the shards of both layouts in the background:

| Phase | Work, for each active role |
|---|---|
| From 1 s into the copy | Opens 3 to 16 connections to each shard, by its share of the traffic, two per second. They compile the functions of the fence and the lookup indexes |
| Streaming | Has them parse and plan the statements that make up at least 0.2% of its traffic, in each form that a cut can give them. The old shards follow 2 s after a cutover, for a rollback |

The warm-up uses the session's role and settings and one execution's parameters, in read-only transactions. It never executes an application's statement,
so triggers are still compiled by the first write on each connection. As in any plan, PostgreSQL may call `IMMUTABLE` and `STABLE` functions.

#### Burst limit

A move's DDL stalls a table briefly, and every backend then plans its statements again. So that hundreds do not do that at once, a router uses at most twice its mean number of connections
to a shard, but at least 16, while a move is `preparing`, `copying`, `aborting` or `retiring`, and for 2 s afterwards. capacity.md has the effect.

The full `--shard-connections` applies again within 0.5 s after a write or a transaction has waited 0.75 s for a connection, or a read 3 s. It also applies during cuts, and at first to a new primary.

### During a failover

The router uses an answer, including an error or an empty result, only if the primary committed a heartbeat through its standbys that was sent
less than 1 s before the answer arrived. A shard gets three heartbeats per second from each router, until 3 s after its last request.

When a shard's term changes, the router closes its connections to the previous primary and holds requests until there is a new one.
Work that any shard can do, such as describing a statement, avoids a shard whose heartbeat is 0.3 s overdue.

| In flight | Result |
|---|---|
| A read, or a write that provably did not commit | Retried |
| A pinned transaction before `COMMIT` | 40001 |
| `COMMIT`, or a single statement that writes or locks rows | 08007; see also transactions.md |

Each statement also checks that the shard's postmaster is alive and not shutting down, unless its own commit through the standbys proves more. The error of a write, and every answer of an attached shard that cannot check that, waits for a new heartbeat, so no answer rests on a commit that the standbys lack.
Neither `statement_timeout` nor a cancel request interrupts a commit.

### Fairness between tenants

A **tenant** is the value that a statement gives the first column of the shard key; during a move, of the new key if the statement has it.
Statements without one such value count as one tenant together.

A tenant may hold four of a shard's connections for each that stays free, and always two. Alone it gets 38 of the 48, or 33 for writes and transactions.
Each further heavy tenant lowers the limit of all. Waiting tenants are served round-robin, so one tenant's blocked or slow statements delay only its own.
A pinned transaction is exempt, because others may be waiting for its locks. The limit applies to each router and role separately.

### Stalled clients

A session is **stalled** after it has waited 5 s for its client, in a transaction or because the client does not read. That has no consequence until other requests wait for what it holds.
Stalled sessions then keep two thirds of a shard's connections and a sixteenth of the memory budget. Those that stalled first stay, and the others are closed with 57P01.

### Memory

`--memory-budget` (2 GiB) bounds the estimated memory of all sessions. Half is for parsing and the plan cache, and half for messages, merges, buffered results and prepared statements.
Large work waits up to 60 s for its share. It leaves an eighth free, so small statements do not wait. Each client also has 256 KiB and its socket buffers.

The default admits 16 MiB of `INSERT ... VALUES` with constants, or of an `IN` list of integers or strings in a statement without parameters and grouping.
Any other statement can have about 500,000 names, constants and operators, or 170,000 if it is merged from several shards. An `IN` list of more than 10,000 keys can run on every shard.

### Shutdown

On SIGTERM or SIGINT a router closes its port and drains its sessions for at most `--drain-timeout` (10 s). It keeps following cuts and failovers meanwhile.
Give clients several routers, as in `host=router1,router2`, and stop one at a time.

The protocol has no message that asks a client to reconnect, so the router ends each session where a connection pool notices before the application does:

| Session | The router | The client sees |
|---|---|---|
| In a transaction, or holds an advisory lock | Lets it finish | Nothing |
| Idle for 1.5 s, or sends an empty query | Closes it with `FATAL` 57P01 | Nothing, if its pool checks idle connections, as pgx does after 1 s |
| Busy, from 2 s into the drain | Answers a single read, reports the transaction status "failed", and closes at the next message | Nothing, if its pool discards connections in that status, as `pgxpool` and `database/sql` with pgx do |
| Any | Reports the parameter `pgrekey.draining` = `on` with the next reply | Nothing, if it then reconnects, for example in the pool's release hook |
| Still open at the timeout | Cancels its statement, rolls back its transaction and closes it. A commit in progress gets 2 s more | 57014 or 57P01 |

So a connection fails at most one statement: if it is not pooled, if its pool makes neither check, or if it is never idle and sends only writes and transactions.
After 57P01 the statement and its transaction had no effect, and are safe to repeat on a new connection. A draining router receives no cancel requests.

**Point reads share round trips.** A point read selects from one table by every column of a unique index, without a function call or subquery, outside a transaction.
While six or more with the same shard, role and settings are in flight, further ones wait for about 0.5 ms at most and go to the shard together:
up to 32, or as many as it answers in 1 ms. Each has its own snapshot and assertion; `CURRENT_TIMESTAMP` is the start of the batch.
A read is repeated alone after any error in its batch, after a reply above 64 KiB, or after 50 ms, which also stops batches there for 1 s.

### COPY

| Statement | Rule |
|---|---|
| `COPY table TO STDOUT`, `COPY (SELECT ...) TO STDOUT` | Runs as that `SELECT`, on any number of shards. |
| `COPY table FROM STDIN` | Is read in batches that grow from 8,000 to 64,000 values or 4 MiB, in one transaction. The shards store a batch in parallel by `COPY` while the router reads the next. A reference table, or one with row-level security, gets an `INSERT` for each 8,000 values. A table with a foreign key to itself, or with a statement trigger that needs all rows, gets batches of 32 MiB or a million values (64,000 by `INSERT`), and a `COPY` whose rows need a larger one is refused. Errors have no line number. |

Both need a simple query, as psql's `\copy`, pgx, psycopg and JDBC send. The options are `FORMAT` (`text`, `csv`, `binary`), `DELIMITER`, `NULL`,
`HEADER` (not `MATCH`), `QUOTE`, `ESCAPE`, `FORCE_QUOTE` and `ENCODING 'UTF8'`.

## Samples of a plan

| Measured | How | Bound |
|---|---|---|
| Bytes | `TABLESAMPLE SYSTEM` of each table | 1,024 pages for each new shard; at most 262,144 in all and 32,768 on one source, plus 80 for each table |
| Writes | The end of each source's WAL. A transaction counts once, for the first row that it wrote and that still exists. | 2,048 transactions for each new shard; the last 10 minutes and 128 MB of one source |
| Writes, without the privilege to read the WAL | Transaction ids assigned in 0.5 s, and sampled rows with a recent `xmin`. A row that is written repeatedly counts once, and the plan warns. | At most 262,144 pages in all and 32,768 on one source |

## Roles

`pgrekey_restricted` is a member of each role that owns a table, unless that role can become a superuser; then it has grants on the tables. It may set `session_replication_role`,
select a replication origin, and write the applier's progress. It cannot change the fence's state, create roles, replicate, or read files and password verifiers.
`reshard plan` and every move add the grants that it lacks, and restore its password and settings.

| Work | Runs as |
|---|---|
| Preflight's samples, sequence positions, backfill reads and writes, both streams, reference rows, verification, conflicts, tenant search | `pgrekey_restricted`, in its own sessions |
| The fence's checks of unique indexes and its parking of follower rows | `pgrekey_restricted`, as the owner of those `SECURITY DEFINER` functions |
| Creating the schema on a new shard, validating foreign keys, building a lookup index, setting a replica identity | `pgrekey_restricted`, in a security-restricted operation, which refuses `SET ROLE` |
| Index builds, `ANALYZE`, `VACUUM` | The table's owner, in PostgreSQL's own security-restricted operation |
