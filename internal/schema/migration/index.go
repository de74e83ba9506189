package migration

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/failpoint"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// CREATE INDEX CONCURRENTLY cannot run in a transaction. So the migration builds the index first and then
// commits a transaction as for any other DDL. Unless that commits, Resolver drops the index on every shard.

// listIndexes returns the qualified names of the application's indexes on table.
func listIndexes(ctx context.Context, conn *pgx.Conn, table string) ([]string, error) {
	rows, _ := conn.Query(ctx, `SELECT indexrelid::regclass::text FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid
		WHERE indrelid = to_regclass($1) AND NOT starts_with(relname, 'pgrekey_')`, table)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// BuildIndex runs a CREATE INDEX CONCURRENTLY on every shard. The connections of builder are outside
// a transaction, and must be closed afterwards. transaction is the one that the caller then commits.
func (m *Migration) BuildIndex(ctx context.Context, builder, transaction Client, statement *sqlroute.DDL) error {
	if err := m.executeOnAll(builder, m.formatMarker("pg_advisory_lock_shared")); err != nil {
		return err
	}
	build, indexes := &shardmap.IndexBuild{Table: statement.Table}, make([][]string, len(m.shards))
	err := m.admins.runOnAll(ctx, func(ctx context.Context, conn *pgx.Conn, shardIndex int) (err error) {
		indexes[shardIndex], err = listIndexes(ctx, conn, build.Table)
		return err
	})
	build.EarlierIndexes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(indexes...))))
	if err == nil {
		// The build also waits for the snapshots of a verification.
		err = m.updateRecord(ctx, func(record *shardmap.Migration) { record.IndexBuild, record.HasWaitedForLock = build, true })
	}
	if err == nil {
		err = m.runIndexBuild(ctx, builder, statement, build)
	}
	if err != nil {
		return err
	}
	failpoint.Reach("migration-index-built")
	return m.executeOnAll(transaction, "SET LOCAL "+dirtySetting+" = on")
}

// runIndexBuild runs statement, and sets m.builtIndexes.
func (m *Migration) runIndexBuild(ctx context.Context, builder Client, statement *sqlroute.DDL, build *shardmap.IndexBuild) error {
	sessions, err := m.listSessions(builder)
	if err != nil {
		return err
	}
	streamError := m.waitForStreams(ctx)
	err = postgres.RunConcurrentDDL(ctx, sessions, func() error {
		return builder.RunOnShards(m.shards, func(ctx context.Context, conn *pgx.Conn, shardIndex int) error {
			if isIncomplete(m.shardMap, m.shards[shardIndex]) {
				return nil
			}
			return m.markFollowerViolation(m.shards[shardIndex], conn.PgConn().Exec(ctx, statement.SQL).Close())
		})
	})
	if _, isUncertain := errors.AsType[followerViolationError](err); isUncertain && streamError != nil {
		return newLagError(err)
	} else if err != nil {
		return err
	}
	return m.admins.runOnAll(ctx, func(ctx context.Context, conn *pgx.Conn, shardIndex int) error {
		names, err := listIndexes(ctx, conn, build.Table)
		m.builtIndexes[shardIndex] = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(build.EarlierIndexes, name) })
		return err
	})
}

// dropBuiltIndex removes what the index build of an aborted migration has left on one shard.
func dropBuiltIndex(ctx context.Context, conn *pgx.Conn, record *shardmap.Migration) error {
	if err := terminateSessions(ctx, conn, record.ID); err != nil {
		return err
	}
	// A deposed controller must not drop the index of a later migration.
	if err := fence.CheckSchemaVersion(ctx, conn, record.ID); err != nil {
		return err
	}
	names, err := listIndexes(ctx, conn, record.IndexBuild.Table)
	for _, name := range names {
		if err == nil && !slices.Contains(record.IndexBuild.EarlierIndexes, name) {
			err = postgres.ExecuteConcurrentDDL(ctx, conn, "DROP INDEX CONCURRENTLY IF EXISTS "+name)
		}
	}
	return err
}
