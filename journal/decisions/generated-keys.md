# Supplied values of generated keys

A unique index without the shard key was accepted if a sequence or a UUID default fills it. `INSERT ... VALUES (500, ...)` with two
shard keys then stored the primary key twice, and after a cutover such a pair blocked `abort`. Fixtures, imports and ORMs supply these values.

## Options

Only the last one was built, so the others have no figures.

| Option | Why not |
|---|---|
| Refuse the statements | They are ordinary. |
| A global index of the key | Every default insert would pay a second commit. |
| A lock on a shard that the value's hash selects, then a read of all shards | The lock does not fail over or prepare with the row, so each write needs two-phase commit. |
| A claim table or advisory lock beside the row, which the other writers test | It misses an uncommitted row whose default generated the value. Locks are limited, and a claim costs a write on every shard. |
| A rolled-back `INSERT` on every shard | Exact, but it leaves one dead row per shard for each row. |
| **Write, then search the other shards' indexes** | |

Each writer searches after its own write, so one of two concurrent writers finds the other. A query cannot see an uncommitted row, but
`pg_stat_get_xact_tuples_returned` counts its index entry. So the first round only reads, and only a shard with an entry gets the rolled-back `INSERT`,
which waits for the other writer. Without `track_counts` every shard gets it. Two writers that find each other time out after a random 5 to 55 ms,
and the first one undoes its statement. An `ON CONFLICT` row is sent again to the shard of its conflict, where PostgreSQL runs the action.

The `INSERT` of a row move searches too. Otherwise another search could pass the destination before the row arrives, and the source after it has left.

## Sequences

A default insert searches nothing, so no shard may generate a supplied value later. Each search first advances the shard's sequence past the values,
except those in the last sixteenth of the range, which a move also treats as sentinels. Recording distant values instead would cost each default insert a lookup.
A controller that skips them when the sequence comes near would make correctness depend on its being up.

## Cost

`go test -run '^$' -bench Run_GeneratedKey ./internal/router`: one client, three shards without standbys, two runs, on 32 cores with a load average of 26 to 40.

| Autocommit `INSERT` | Time |
|---|---|
| Default | 0.27 to 0.29 ms |
| Supplied UUID | 1.1 ms |
| Supplied integer | 1.4 to 1.6 ms |
| 1,000 supplied integers | 118 to 120 ms |

A default insert evaluates one more `current_setting` in the row trigger. Alternating the trigger every 500 inserts suggested 21 µs for that, which was drift:
alternating every 30 gave medians of 212 and 135 µs with it, and 216 and 137 µs without.

## Abort after a violated assumption

Two acknowledged rows cannot share an old shard's unique index. Enforcing assumed constraints until `retire` would add the search to the writes that the flag exempts.
Replacing the index means a build on a serving 3 TB table, and breaks `ON CONFLICT` and foreign keys. So `abort` saves the parked rows in
`pgrekey.parked_duplicate` during its last cut and reports them, and `plan` and `detach` refuse until that table is empty. `rollback` still waits, so it hides no row.

## The first layout

`cluster up`, `init` and `attach` run the plan's checks of constraints and code. A first layout never splits a tenant, so only the first key column counts there.
Repeating a refused `init` exposed an older fault: the third attempt took the ports of the first one's instances, which agents delete only once a map exists.

## Many shards

**Problem.** Each supplied UUID cost a transaction on every shard: 234 inserts/s on 64 shards, against 17,862 with the default.

| Option | Verdict |
|---|---|
| A claim on the shard that the value's hash selects | Not built. It is the only option whose cost is independent of the shard count, but default inserts would need claims too, and existing rows a backfill. |
| Search only the shards that a lookup index names | Not built. Entries are stored at the commit, so it misses an uncommitted row whose default a client has read. |
| **Concurrent writers of one router share the first round, and a shard searches all keys in one query** | Built, for UUIDs. A search of integers can lock the sequence, and would wait for the writers of the next batch. |

CPU time of the router and all servers for one insert, in ms: pgbench with 64 clients, prepared statements and runs of 4 s, on shards without standbys.
The machine was overloaded, and more so for the second row: a default insert took 0.35 ms with the first binary, and 0.56 to 0.68 with the second. The first run on 64 shards, which opens the connections, is omitted.

| | 4 shards | 64 shards |
|---|---|---|
| Before | 2.8, 2.6 | 49, 40, 44 |
| After | 2.9, 1.8 | 5.2, 3.6 |

So 64 shards cost about twice as much as 4, instead of 16 times. The two halves of the change were not measured alone.
A lone insert still searches every shard. With an always-empty result of the shared round, `checkSharedSearches` finds duplicates.
A model that did not write it noticed that the waiting writers hold connections which the search can need, so a switchover now admits searches.

**Removed.** Under the race detector, 12 writers that inserted the same UUID through 4 connections to each shard held one another until their timeout of 10 s, on versions 15 and 18. The cause was not examined.
The shared round and its test are in commit d55c922d, which is reverted. So a supplied UUID again costs the first row of the table above.
My guess that the shared round caused this was wrong: that test also fails without it, on version 15 at least. So the stall is older, is a known issue, and has no test now. Restore the commit once it is fixed.
