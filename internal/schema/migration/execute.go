package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// The transaction keeps its own progress in local settings, so that a ROLLBACK TO of either party restores it.
const (
	// stepSetting is the index in Migration.states of the last synchronization.
	stepSetting = "pgrekey.migration_step"
	// dirtySetting is "on" if DDL has run since.
	dirtySetting = "pgrekey.migration_is_dirty"

	saveLockTimeout    = "SELECT pg_catalog.set_config('pgrekey.client_lock_timeout', pg_catalog.current_setting('lock_timeout'), true);"
	restoreLockTimeout = "SELECT pg_catalog.set_config('lock_timeout', pg_catalog.current_setting('pgrekey.client_lock_timeout'), true)"
)

// CheckStatement refuses what can be refused before statement rewrites a table.
func CheckStatement(shardMap *shardmap.Map, statement *sqlroute.DDL) error {
	if shardMap.Move != nil && statement.NonAdditivePart != "" {
		return newRefusalError(additiveRemedy, "%s is not additive, and a move is running", statement.NonAdditivePart)
	}
	if statement.Refusal != nil {
		return newRefusalError(statement.Refusal.Hint, "%s", statement.Refusal.Message)
	}
	for _, name := range statement.RetypedColumns {
		if slices.Contains(listPinnedColumns(shardMap, statement.Table), name) {
			return newRefusal([]refusal.Problem{newPinnedColumnProblem(statement.Table, name)})
		}
	}
	return nil
}

// ExecuteStatement runs statement on every shard and returns its command tag.
func (m *Migration) ExecuteStatement(ctx context.Context, client Client, statement *sqlroute.DDL) (tag string, err error) {
	m.computedColumns = append(m.computedColumns, statement.ListComputedColumns()...)
	restartsSequence := statement.RestartsSequence()
	completeShards, incompleteSQL := m.shards, ""
	if isCopying(m.shardMap) {
		completeShards = m.shardMap.Current.Shards
		if incompleteSQL, err = statement.FormatWithoutForeignKeys(); err != nil {
			return "", newRefusalError(streamingRemedy, "the DDL cannot be adapted to the incomplete new shards: %v", err)
		}
	}
	err = m.runStep(ctx, client, func() error {
		err := client.RunOnShards(completeShards, func(ctx context.Context, conn *pgx.Conn, shardIndex int) (err error) {
			execute := func() error {
				result, err := conn.PgConn().ExecParams(ctx, statement.SQL, nil, nil, nil, nil).Close()
				if shardIndex == 0 {
					tag = result.String()
				}
				return err
			}
			if statement.TimePrologue != "" {
				if err := conn.PgConn().Exec(ctx, statement.TimePrologue).Close(); err != nil {
					return err
				}
			}
			if restartsSequence && shardIndex == 0 {
				err = m.recordRestarts(ctx, conn, execute)
			} else {
				err = execute()
			}
			if err == nil {
				err = conn.PgConn().Exec(ctx, statement.TimeEpilogue+"SET LOCAL "+dirtySetting+" = on").Close()
			}
			return m.markFollowerViolation(completeShards[shardIndex], err)
		})
		if err != nil || incompleteSQL == "" {
			return err
		}
		return m.executeOnIncompleteShards(client, incompleteSQL)
	})
	if err == nil && statement.AddsColumn() {
		err = m.checkNewSequences(ctx, client)
	}
	return tag, err
}

// ForgetSteps must precede every other statement of the transaction that uses a table or a sequence, or changes a setting or
// a savepoint. Its result can depend on the locks and objects of the preceding steps, which must therefore not be undone.
func (m *Migration) ForgetSteps() { m.replayable = nil }

func (m *Migration) formatSavepointName() string {
	return "pgrekey_migration_" + strconv.Itoa(m.savepointID)
}

// runStep runs step with a short lock timeout. After a timeout it releases the locks of the
// preceding steps too, and repeats them: the transaction that it waited for may be waiting for those.
func (m *Migration) runStep(ctx context.Context, client Client, step func() error) error {
	if record := findMigration(m.cluster.View.GetState().Map, m.id); record == nil || record.IsAborted {
		return ErrAborted
	}
	prologue, steps, pending := "", slices.Concat(m.replayable, []func() error{step}), []func() error{step}
	if len(m.replayable) == 0 {
		m.savepointID++
		prologue = m.formatMarker("pg_advisory_xact_lock_shared") + "SAVEPOINT " + m.formatSavepointName() + ";"
	}
	m.replayable = nil
	sessions, err := m.listSessions(client)
	if err != nil {
		return err
	}
	attempt := func(lockPrologues []string) error {
		err := client.RunOnShards(m.shards, func(ctx context.Context, conn *pgx.Conn, shardIndex int) error {
			return conn.PgConn().Exec(ctx, prologue+saveLockTimeout+lockPrologues[shardIndex]).Close()
		})
		for index := 0; err == nil && index < len(pending); index++ {
			err = pending[index]()
		}
		if !postgres.IsLockTimeout(err) {
			return err
		}
		prologue, pending = "", steps
		if undoError := m.executeOnAll(client, "ROLLBACK TO "+m.formatSavepointName()); undoError != nil {
			return undoError
		}
		if !m.hasWaitedForLock {
			m.hasWaitedForLock = m.updateRecord(ctx, func(record *shardmap.Migration) { record.HasWaitedForLock = true }) == nil
		}
		return err
	}
	err = postgres.RetryLockTimeouts(ctx, sessions, attempt)
	if _, isUncertain := errors.AsType[followerViolationError](err); isUncertain {
		prologue, pending = "", steps
		if undoError := m.executeOnAll(client, "ROLLBACK TO "+m.formatSavepointName()); undoError != nil {
			return undoError
		}
		if m.waitForStreams(ctx) != nil {
			return cmp.Or(context.Cause(ctx), newLagError(err))
		}
		err = postgres.RetryLockTimeouts(ctx, sessions, attempt)
	}
	if err != nil {
		return m.explainRefusal(ctx, err)
	}
	m.replayable = steps
	return m.executeOnAll(client, restoreLockTimeout)
}

// listSessions returns the backend of client on each shard.
func (m *Migration) listSessions(client Client) ([]postgres.DDLSession, error) {
	sessions := make([]postgres.DDLSession, len(m.shards))
	return sessions, client.RunOnShards(m.shards, func(ctx context.Context, conn *pgx.Conn, shardIndex int) error {
		sessions[shardIndex].AdminConfig = m.admins[shardIndex].Config()
		return conn.QueryRow(ctx, "SELECT pg_catalog.pg_backend_pid()").Scan(&sessions[shardIndex].ProcessID)
	})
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
