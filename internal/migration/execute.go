package migration

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/preflight"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/sqlroute"
)

// The transaction keeps its own progress in local settings, so that a ROLLBACK TO of either party restores it.
const (
	// stepSetting is the index in Migration.states of the last synchronization.
	stepSetting = "pgrekey.migration_step"
	// dirtySetting is "on" if DDL has run since.
	dirtySetting = "pgrekey.migration_is_dirty"

	savepointName = "pgrekey_migration"

	saveLockTimeout    = "SELECT pg_catalog.set_config('pgrekey.client_lock_timeout', pg_catalog.current_setting('lock_timeout'), true);"
	restoreLockTimeout = "SELECT pg_catalog.set_config('lock_timeout', pg_catalog.current_setting('pgrekey.client_lock_timeout'), true)"
)

// CheckStatement refuses what can be refused before statement rewrites a table.
func CheckStatement(shardMap *shardmap.Map, statement *sqlroute.DDL) error {
	if shardMap.Move != nil && statement.NonAdditivePart != "" {
		return refuse(additiveRemedy, "%s is not additive, and a move is running", statement.NonAdditivePart)
	}
	for _, name := range statement.RetypedColumns {
		if slices.Contains(listPinnedColumns(shardMap, statement.Table), name) {
			return newRefusal([]preflight.Problem{newPinnedColumnProblem(statement.Table, name)})
		}
	}
	return nil
}

// Execute runs statement on every shard and returns its command tag.
func (m *Migration) Execute(ctx context.Context, client Client, statement *sqlroute.DDL) (tag string, err error) {
	if statement.Table != "" && !slices.Contains(m.replayedTables, statement.Table) {
		m.replayedTables = append(m.replayedTables, statement.Table)
	}
	err = m.runStep(ctx, client, func() error {
		return client.RunOnShards(m.shards, func(ctx context.Context, conn *pgx.Conn, shardIndex int) error {
			result, err := conn.PgConn().ExecParams(ctx, statement.SQL, nil, nil, nil, nil).Close()
			if shardIndex == 0 {
				tag = result.String()
			}
			if err == nil {
				_, err = conn.Exec(ctx, "SET LOCAL "+dirtySetting+" = on")
			}
			return err
		})
	})
	return tag, err
}

// ForgetSteps must precede every other statement of the transaction that writes, locks, or changes a setting or a savepoint.
func (m *Migration) ForgetSteps() { m.replayable, m.replayedTables = nil, nil }

// runStep runs step with a short lock timeout. After a timeout it releases the locks of the
// preceding steps too, and repeats them: the transaction that it waited for may be waiting for those.
func (m *Migration) runStep(ctx context.Context, client Client, step func() error) error {
	if record := findMigration(m.cluster.View.GetState().Map, m.id); record == nil || record.IsAborted {
		return ErrAborted
	}
	prologue, steps, pending := "", slices.Concat(m.replayable, []func() error{step}), []func() error{step}
	if len(m.replayable) == 0 {
		prologue = m.formatMarker("pg_advisory_xact_lock_shared") + "SAVEPOINT " + savepointName + ";"
	}
	m.replayable = nil
	err := postgres.RetryLockTimeouts(ctx, func(setLockTimeout string) error {
		err := m.executeOnAll(client, prologue+saveLockTimeout+setLockTimeout)
		for index := 0; err == nil && index < len(pending); index++ {
			err = pending[index]()
		}
		if !postgres.IsLockTimeout(err) {
			return err
		}
		prologue, pending = "", steps
		for _, tableName := range m.replayedTables {
			prologue += postgres.FormatVacuumExclusion(tableName)
		}
		if undoError := m.executeOnAll(client, "ROLLBACK TO "+savepointName); undoError != nil {
			return undoError
		}
		if !m.hasWaitedForLock {
			m.hasWaitedForLock = m.updateRecord(ctx, func(record *shardmap.Migration) { record.HasWaitedForLock = true }) == nil
		}
		return err
	})
	if err != nil {
		return err
	}
	m.replayable = steps
	return m.executeOnAll(client, restoreLockTimeout)
}

func (m *Migration) executeOnAll(client Client, statements string) error {
	return client.RunOnShards(m.shards, func(ctx context.Context, conn *pgx.Conn, _ int) error {
		return conn.PgConn().Exec(ctx, statements).Close()
	})
}

// readProgress drops the states that a ROLLBACK TO has undone, and reports whether DDL has run since the last one.
func (m *Migration) readProgress(client Client) (isDirty bool, err error) {
	err = client.RunOnShards(m.shards[:1], func(ctx context.Context, conn *pgx.Conn, _ int) error {
		var stepIndex int
		err := conn.QueryRow(ctx, fmt.Sprintf(`SELECT coalesce(nullif(pg_catalog.current_setting('%s', true), ''), '0')::integer,
			pg_catalog.current_setting('%s', true) IS NOT DISTINCT FROM 'on'`, stepSetting, dirtySetting)).Scan(&stepIndex, &isDirty)
		if err == nil {
			m.states = m.states[:min(max(stepIndex, 0)+1, len(m.states))]
		}
		return err
	})
	return isDirty, err
}
