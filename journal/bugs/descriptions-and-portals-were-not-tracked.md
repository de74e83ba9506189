# Result descriptions and portals were not tracked

Found by an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| JDBC read 0 after `ALTER COLUMN TYPE bigint` | `Parse` followed by `Bind` stored no description to compare with | Every named statement is described at `Parse` |
| After a move, JDBC's `updateRow` wrote another column | The new shards lacked the dropped columns, and so numbered the others differently | They create and drop those columns |
| A cached `SELECT *` swapped two columns after `SET search_path` | The description was compared only at a new schema version | It is also compared after a new search path |
| A cursor returned its transaction's later writes | `Bind` reaches no shard | The router fetches the first row before the next write or `Sync` |
| A backend grew by 50 kB for each read with a row limit, and `ALTER TABLE` failed with `55006` | Only suspended portals were closed | Completed ones are closed too |
| `'[now,)'` kept the time of its first use | Only a word right after a quote kept a statement out of the cache | The word counts anywhere |
| An update waited behind `VACUUM FULL`, which waited for the same transaction's cursor | The cursor has its own connection | The lock monitor knows both connections, and ends the cycle with `40001` |

Pinning a cursor's connection was rejected. asyncpg's `fetchrow` leaves a suspended portal, so its plain reads would cause two-phase commits and lock timeouts.

A portal that locks rows or calls `nextval` was at first exempt, and so had the snapshot of its first `Execute`. Its first row is now fetched in the same way, which locks that row early, as `DECLARE` does.
`ROLLBACK TO` closes every named portal of its savepoint. Closing only the locking ones let a fan-out return rolled-back rows (`portal-returns-rows-after-rollback-to-savepoint`, `*-portal-takes-snapshot-at-first-execute`, `TestRun_PortalWithEffectsHasSnapshotOfBind`).

**Not fixed:** shards that an earlier version created can still number their columns differently from the old layout. [Attached shards](attached-shards-number-columns-differently.md) are translated.

A further tester (a model) found that the stored rows could be ones that the transaction had since deleted or updated, which PostgreSQL's locking read skips.
A write now discards them, and the portal runs again at its first `Execute` (`locking-portal-returns-deleted-row`, `TestRun_LockingPortalSkipsRowsOfOwnWrite`).
Such a portal then had the later snapshot (`locking-portal-sees-later-own-insert`). On one shard it is now only bound there, and so behaves as on one server.
**Not fixed:** a fan-out has no portals on its shards (`locking-fan-out-portal-sees-later-own-insert`), and a read through a lookup or with reference locks has further steps after its rows.

**Cost:** one round trip for each named statement that is prepared and bound together, and for a portal that is bound ahead. Not measured.

**Tests:** `jdbc-*`, `TestCreateTables_KeepsColumnNumbers`, `prepared-statement-swaps-columns-after-search-path-change`, `cursor-*`, `row-limit-portals-leak-on-shard`,
`finished-portal-blocks-alter-table`, `now-in-range-constant-is-frozen` and `router/clientsession_test.go`.
