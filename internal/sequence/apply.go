package sequence

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// ApplyGrants confines each sequence on conn to the interval of shardIndex, in one
// transaction. It is idempotent and never moves a sequence backward.
func ApplyGrants(ctx context.Context, conn *pgx.Conn, grants []shardmap.SequenceGrant, shardIndex int) error {
	reader, err := postgres.ConnectRestricted(ctx, conn) // ReadStates queries the application's tables.
	if err != nil {
		return err
	}
	defer reader.Close(ctx)
	err = pgx.BeginFunc(ctx, conn, func(transaction pgx.Tx) error {
		// Without the lock, a delayed caller could restart a sequence that another caller has put into use.
		if _, err := transaction.Exec(ctx, "SELECT pg_catalog.pg_advisory_xact_lock(pg_catalog.hashtextextended('pgrekey.sequence', 0))"); err != nil {
			return err
		}
		states, err := ReadStates(ctx, reader)
		if err != nil {
			return err
		}
		script, err := formatGrantScript(indexStates(states), grants, shardIndex)
		if err != nil {
			return err
		}
		return conn.PgConn().Exec(ctx, script).Close()
	})
	if err != nil {
		return fmt.Errorf("apply the sequence grants of shard index %d: %w", shardIndex, err)
	}
	return nil
}

func indexStates(states []State) map[string]State {
	statesByName := make(map[string]State, len(states))
	for _, state := range states {
		statesByName[state.Name] = state
	}
	return statesByName
}

// formatGrantScript returns the ALTER SEQUENCE statements of the grants that are not yet applied.
func formatGrantScript(states map[string]State, grants []shardmap.SequenceGrant, shardIndex int) (string, error) {
	var script strings.Builder
	for _, grant := range grants {
		first := grant.FirstValue + int64(shardIndex)*grant.ValueCount
		last := first + grant.ValueCount - 1
		state, exists := states[grant.Name]
		switch {
		case !exists:
			return "", fmt.Errorf("sequence %s does not exist", grant.Name)
		case state.MinValue == first && state.MaxValue == last:
			continue
		case state.LastValue > last && state.IsCalled:
			return "", fmt.Errorf("sequence %s has issued %d, which is above its interval %d to %d", grant.Name, state.LastValue, first, last)
		}
		fmt.Fprintf(&script, "ALTER SEQUENCE %s MINVALUE %d MAXVALUE %d START %[2]d", grant.Name, first, last)
		if state.LastValue < first || state.LastValue > last {
			script.WriteString(" RESTART")
		}
		script.WriteString(";\n")
	}
	return script.String(), nil
}
