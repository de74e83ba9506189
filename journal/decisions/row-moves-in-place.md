# Row moves run the statement in place

This replaces the `DELETE`, `UPDATE` and `INSERT` of [row-moves.md](row-moves.md). They refused every table with a trigger, a rule or row security,
upserts and several forms of `UPDATE`, so a re-key broke updates of the new key that had worked.

## Options

Only the last was built. The earlier design is in the parent of commit c9d3d43.

| Option | Why not |
|---|---|
| Call the trigger functions from a copy of the table | They would see another `TG_RELID` and schema, and rules and policies remain. |
| Store the old row on the destination, and update it there | Statement triggers fire once for each shard, a history row with the old key is misplaced, and cascades meet follower rows. |
| **Run the statement on the source, and move whatever it leaves misplaced** | Chosen. PostgreSQL itself runs the triggers, rules, policies, cascades and `RETURNING`. |

The first entry rejected this option for two reasons, both wrong.

- "The foreign keys are checked on the wrong shard." PostgreSQL skips the check of a deleted row, but still runs its `ON UPDATE` actions and `AFTER` triggers.
  So the fence's trigger now has a name that sorts before `RI_ConstraintTrigger`, and deletes the row.
- "The log would carry a row that the shard never owned." A logical message with the owned ranges makes the reader omit exactly those rows.

The destination suppresses `INSERT` triggers with `session_replication_role`. Such tables get `REPLICA` copies of the fence's triggers, and a function checks their foreign keys.
That bypasses the client's privileges, so each step needs a hash of a secret of the shard and the backend's process ID.
Code that reads or updates sharded rows stays refused: it can need both keys, and no shard has both.

## Cost

`BenchmarkRun_RowMove`: one client, two shards without standbys, two runs, at a load average of about 50 on 32 cores.

| Design | 1 row | 1,000 rows |
|---|---|---|
| `DELETE` and `INSERT` | 9.9 to 11.3 ms | 74 to 77 ms |
| In place, with `session_replication_role` set for each row | 17.1 to 17.5 ms | 564 to 573 ms |
| In place, without it for a table that has no `DELETE` trigger and no referring key | 11.6 to 14.6 ms | 226 to 241 ms |

Other writes evaluate one more `current_setting` in the row trigger. Together with the sentinel check of [issued-key-values.md](issued-key-values.md),
alternating single-row inserts had medians of 185, 177 and 157 µs with both, and 187, 173 and 157 µs without. Two separate clusters had suggested 75 µs, which was noise.

## The cost of one departure

A test that moves a tree of 14,000 rows exceeded 60 s on a busy machine. The time on the source is linear, and was about the same in 0.4.0.
The `DELETE` of each row must not fire the foreign keys' actions, so it changes `session_replication_role` twice, and PostgreSQL then discards all plans of the session. Every query of the trigger is planned again for each row.
Two of them read the catalogs: whether the table has delete code, and whether its row type has a lossy output. `depart_row` now remembers the answers for the statement.
That took the source's CPU time from 37.2 s to 21.6 s, with both binaries running at once on a shared machine at a load of over 100.

| Other option | Verdict |
|---|---|
| Keep the role if no row refers to the new key | Not built. It would keep the plans, but an action also fires the referring table's statement triggers, and can delete a row that a stream has just stored. |
| Delete all rows of one level of the cascade together | Not built. An earlier row's cascade can still update them. |
| `DISCARD PLANS` on the destination | No effect, and removed. The foreign key's check there was quadratic (12 million index entries, 2 s). The probable cause is a vacuum of the empty table, after which a plain server chooses the same wrong index. |
