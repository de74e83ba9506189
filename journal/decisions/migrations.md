# Migrations

**Problem.** The router refused DDL, and the time between the end of a copy and retirement can be weeks. A migration must reach every shard or none,
share a transaction with the tool's own `INSERT`, run as the client's role, and keep streams correct that still carry rows from before it.

## Atomicity

| Option | Verdict |
|---|---|
| Commit on one shard, and let the controller replay the text on the others | Not built. `SET NOT NULL` or a unique index can fail on the last shard's rows, and then there is no way forward or back. The controller also lacks the client's role. |
| Run everywhere, decide in etcd, and replay where a transaction was lost | Not built. The lost transaction's lock is gone too, so new rows can make the replay fail. |
| The router's two-phase commit | Chosen. The bookkeeping rows, savepoints and crash recovery come with it. |

The map cannot be a participant. So the router stores the next schema there as a proposal before it commits, and the controller asks the shards which way it went.
The controller does that for every migration, not only after a crash, so the recovery path is the one that always runs.

`CREATE INDEX CONCURRENTLY` is built first and followed by an ordinary migration. If that does not commit, the controller drops the index.
A unique index that lacks the key is therefore refused only after its build.

## Privileges

The fence's triggers, the publication and the parked tables must change in the client's transaction: Alembic creates its version table and inserts into it in one.

| Option | Verdict |
|---|---|
| An administrator's session with `SET ROLE` | Any function in a default or a constraint could reset the role. |
| The controller installs them after the commit | Rows written in the transaction would be neither fenced nor published. |
| A `SECURITY DEFINER` function that runs only a script which the administrator has stored for the caller's transaction id | Chosen |

## Checks

Predicting a statement's effect from its text would be a second implementation of PostgreSQL's DDL. The router runs it, reads the catalogs in the same transaction
with preflight's code, and refuses the problems that were not there before. That finds `DEFAULT now()` by its differing values, and a domain's constraint by the rewrite that it causes.
Only what would rewrite a large table just to be refused is also recognized in the text.

The price is that the table stays locked while the catalogs are read, and that grows with the schema, not with the change.
One `ADD COLUMN ... DEFAULT 1`, 3 replicas, one client that updates the table every 2 ms; median (worst) of 7, in ms, on ten cores of a shared machine:

| Tables | Shards | Statement | Longest wait of a write |
|---|---|---|---|
| 3 | 4 | 260 (294) | 93 (97) |
| 3 | 4 + 8, streaming | 640 (758) | 158 (187) |
| 200 | 4 | 943 (1,061) | 440 (456) |
| 200 | 4 + 8, streaming | 1,368 (1,639) | 381 (413) |

Reading only the changed objects would remove the dependence on the schema's size. It is not done; at 1,000 tables the wait should approach 2 s.

## Streams

| Option | Verdict |
|---|---|
| Drain the streams, then commit | The DDL's lock blocks the appliers that must drain. Freezing first would hold every write for as long as the slowest stream lags. |
| Omit a missing column from the applier's `INSERT` | It would get the present default. Django drops the default in the same transaction, so the row would get NULL. |
| Fill it with `attmissingval`, kept in the map | Chosen. It is exactly what the source shows for that row, however late the change arrives: from the log, the inbox or a parked table. |

An applier with the old schema must not write after the commit. A version check in each of its transactions would have to follow its table locks, at a round trip each.
Instead its sessions hold a shared advisory lock for life, and the script terminates the holders. The tail pays nothing.

`CHECK` and `NOT NULL` on an existing column are refused: every present row can satisfy them while a change in flight does not, and the stream would stop for good.

Cuts need no agreement on the schema, so a rollback runs during a migration. A cutover waits only because it needs a verification.

## Locks

A retry of one statement from a savepoint keeps the locks of the earlier ones. A transaction that holds table B and waits for A then blocks every attempt on B,
and the short timeout hides the cycle from the deadlock detector. So the router rolls back the whole run of DDL and repeats it.

## Wrong guesses

- That a paused router could be left alone like a slow client. It would hold `ACCESS EXCLUSIVE` on every shard. It now sends heartbeats, and the controller ends its sessions after 5 s without one.
- That PL/pgSQL notices a new column. `ROW(NEW.*)` is expanded once per session, so a key update after `ADD COLUMN` failed with 42804 until the script invalidated the function. The differential test found it.
- That pgx writes its startup message before it reads. Under load its background reader took the prepared reply first, and the message reached the server.
