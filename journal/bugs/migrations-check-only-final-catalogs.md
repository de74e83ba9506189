# Migrations checked only the final catalogs

Found by an independent tester (a model). A migration compared the catalogs before and after its DDL, and missed effects that leave no trace there.

| How it showed | Cause | Fix |
|---|---|---|
| `ALTER COLUMN ... TYPE ... USING f(column)` stored NULL on all shards but one | `f` read a table, and was dropped before the commit | `USING`, new columns' defaults and generation expressions get the rules of a query's functions, after the transaction's own functions are read. An extension's compiled function stays allowed |
| A concurrent update was lost, and a sequence issued a value twice | After a lock timeout, the router undid and repeated DDL under which the client had already read | Any use of a table or sequence ends the steps that can be repeated. Catalog reads do not |
| `RESTART` and `TRUNCATE ... RESTART IDENTITY` duplicated ids on attached shards | Only interleaved sequences had a guard for their position | DDL that gives two shards the same next value is refused. A restart to each shard's own `START` still works |
| `rollback` waited for as long as a migration stayed active | The migration's locks stop the appliers | The leader aborts a migration without a proposal when a rollback returns no range for 5 s |
| A direct rewrite that was uncommitted during `cutover` was lost | The catalog version shows only committed DDL | The version is not read while a transaction holds the exclusive lock of a table whose catalog rows it has updated |
| The streams failed for good with "unexpected duplicate for tablespace" | The helper view of `ownerddl.sql` logged a row between two versions of its `pg_class` row, after a `ROLLBACK TO` had freed that row's address | The view has no row, so decoding never looks it up |

A migration that writes rows between two of its own `ALTER TABLE`, after a `ROLLBACK TO` around DDL, still meets the decoding error if `pg_class` is vacuumed meanwhile.
That is a bug of PostgreSQL: it repeats on plain servers of versions 15 and 18. It was wrongly listed as stopping the streams for good. They treat it as a gap, and copy the source again (`undecodable-migration-stops-stream`).

**Cost:** a migration that has read a table keeps its locks while it waits for another, so it can fail with `55P03` where it used to succeed.
A rollback that is slow for another reason also aborts a migration. Not measured.

**Tests:** `alter-type-using-function-erases-values`, `ddl-retry-*`, `sequence-restart-duplicates-ids`, `truncate-restart-identity-duplicates-ids`, `open-migration-blocks-rollback`,
`direct-rewrite-during-cutover-is-lost`, `TestPlanner_GetPlanChecksTheFunctionsThatFillExistingRows` and `TestFormatTableDDL_LogsNoRowOfItsOwn`.
