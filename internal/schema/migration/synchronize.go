package migration

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/schema/storedtime"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

// SynchronizeSchema must precede every statement of the transaction that uses a table or a
// sequence. It checks the DDL so far, and makes its objects ready for rows.
func (m *Migration) SynchronizeSchema(ctx context.Context, client Client) error {
	if isDirty, err := m.readProgress(client); err != nil || !isDirty {
		return err
	}
	return m.runStep(ctx, client, func() error { return m.synchronizeState(client, false) })
}

// ApplySchema returns shardMap with the schema of the last Synchronize.
func (m *Migration) ApplySchema(shardMap *shardmap.Map) *shardmap.Map {
	if findMigration(shardMap, m.id) == nil { // The layouts can differ now, and Propose will fail.
		shardMap = m.shardMap
	}
	return shardMap.WithSchema(m.getState().schema)
}

// GetDefinitions returns the views and functions of the last Synchronize.
func (m *Migration) GetDefinitions() *catalog.Definitions {
	return m.getState().shards[0].schema.GetDefinitions()
}

// synchronizeState appends a state if the DDL since the last one has changed anything.
// With isFinal it also sets the shards' schema version.
func (m *Migration) synchronizeState(client Client, isFinal bool) error {
	isDirty, err := m.readProgress(client)
	if err != nil {
		return err
	}
	states, scripts := m.states, make([][]string, len(m.shards))
	if isDirty {
		next, err := m.readState(client)
		if err != nil {
			return err
		}
		if !next.isEqual(m.getState()) || len(m.restartedOIDs) > 0 {
			if scripts, err = m.completeState(client, next); err != nil {
				return err
			}
			states = append(states, next)
		}
	}
	if isFinal && len(states) > 1 {
		for shardIndex := range scripts {
			scripts[shardIndex] = m.appendFinalStatements(scripts[shardIndex], states[len(states)-1])
		}
	}
	err = client.RunOnShards(m.shards, func(ctx context.Context, conn *pgx.Conn, shardIndex int) error {
		statements := fmt.Sprintf("SET LOCAL %s = %d; SET LOCAL %s = off;", stepSetting, len(states)-1, dirtySetting)
		if len(scripts[shardIndex]) > 0 {
			var transactionID uint64
			if err := conn.QueryRow(ctx, "SELECT pg_catalog.pg_current_xact_id()").Scan(&transactionID); err != nil {
				return err
			}
			if err := fence.ApproveScript(ctx, m.admins[shardIndex], transactionID, strings.Join(scripts[shardIndex], ";\n")); err != nil {
				return fmt.Errorf("%w: %s", ErrAborted, err.Error())
			}
			statements += fence.RunApprovedScript
		}
		// The approval is missing if a failover has left the administrator's connection on another server than the client's.
		if err := conn.PgConn().Exec(ctx, statements).Close(); fence.IsScriptUnapproved(err) {
			return ErrAborted
		} else if err != nil || isFinal || len(states) == len(m.states) {
			return err
		}
		// The next difference must not include the script's own effects.
		return inspectCatalogs(ctx, conn, func() error { return states[len(states)-1].shards[shardIndex].updateRelations(ctx, conn) })
	})
	if err == nil {
		m.states = states
	}
	return err
}

// readState reads the inventories in the client's transaction.
func (m *Migration) readState(client Client) (*state, error) {
	next := &state{shards: make([]*inventory, len(m.shards))}
	return next, client.RunOnShards(m.shards, func(ctx context.Context, conn *pgx.Conn, shardIndex int) error {
		return inspectCatalogs(ctx, conn, func() (err error) {
			if next.shards[shardIndex], err = m.readInventory(ctx, conn, shardIndex, m.getState()); err != nil {
				return err
			}
			return m.readInitialValues(ctx, conn, next.shards[shardIndex])
		})
	})
}

// inspectCatalogs calls read with the administrator's settings, and then restores those of the client.
func inspectCatalogs(ctx context.Context, conn *pgx.Conn, read func() error) error {
	if err := conn.PgConn().Exec(ctx, "SAVEPOINT pgrekey_inventory;"+postgres.FormatValueSettings()).Close(); err != nil {
		return err
	}
	if err := read(); err != nil {
		return err
	}
	return conn.PgConn().Exec(ctx, "ROLLBACK TO pgrekey_inventory; RELEASE pgrekey_inventory").Close()
}

// completeState derives and checks the schema of next, and returns the statements of each shard's script.
func (m *Migration) completeState(client Client, next *state) ([][]string, error) {
	d := &difference{shardMap: m.shardMap, initial: m.states[0], previous: m.getState(), next: next}
	sequenceScripts, err := d.deriveSchema()
	if err == nil {
		err = d.checkChanges()
	}
	var skipScript []string
	if err == nil {
		skipScript, err = m.checkGeneratedKeys(client, d)
	}
	if err != nil {
		return nil, err
	}
	scripts := make([][]string, len(m.shards))
	var wrapperScript []string
	for shardIndex, shard := range m.shards {
		if scripts[shardIndex], err = d.listStatements(shard); err != nil {
			return nil, err
		}
		if script := sequenceScripts[shardIndex]; script != "" {
			scripts[shardIndex] = append(scripts[shardIndex], script)
		}
		scripts[shardIndex] = append(scripts[shardIndex], skipScript...)
		// The selection analyzes all code, so shards with the same definitions share it.
		if present := next.shards[shardIndex]; shardIndex == 0 || !present.hasSameCode(next.shards[shardIndex-1]) {
			if err := readMissingDefinitions(client, shard, present); err != nil {
				return nil, err
			}
			wrapperScript = storedtime.FormatInstallation(next.schema.Tables, present.schema.GetDefinitions(), present.timeReaders)
		}
		scripts[shardIndex] = append(scripts[shardIndex], wrapperScript...)
	}
	return scripts, nil
}

func readMissingDefinitions(client Client, shard string, present *inventory) error {
	if present.schema.GetDefinitions() != nil {
		return nil
	}
	return client.RunOnShards([]string{shard}, func(ctx context.Context, conn *pgx.Conn, _ int) error {
		return inspectCatalogs(ctx, conn, func() error { return present.schema.ReadDefinitions(ctx, conn) })
	})
}
