package workflow_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// ownRowWrites each change the row with ID $1 exactly once, and give it tenant $2.
var ownRowWrites = [][]string{
	{"UPDATE orders SET tenant_id = $2 WHERE id = $1 AND customer_id = $1"},
	{"UPDATE seats SET tenant_id = $2 WHERE id = $1 AND customer_id = $1"},
	{"UPDATE badges SET tenant_id = $2 WHERE id = $1 AND customer_id = $1"},
	{"DELETE FROM badges WHERE id = $1 AND customer_id = $1 AND $2 > 0", "INSERT INTO badges VALUES ($1, $1, $2) ON CONFLICT DO NOTHING"},
	{"DELETE FROM badges WHERE id = $1 AND customer_id = $1 AND $2 > 0", "INSERT INTO badges VALUES ($1, $1, $2)"},
}

// writeOwnRow repeats each of statements until it has no retryable error, as an application does.
func writeOwnRow(ctx context.Context, conn *pgx.Conn, statements []string, id, tenantID int) error {
	for len(statements) > 0 {
		tag, err := conn.Exec(ctx, statements[0], id, tenantID)
		if postgres.GetSQLState(err) == "40001" {
			continue
		} else if err != nil || tag.RowsAffected() != 1 {
			return fmt.Errorf("%s with (%d, %d): tag %q: %w", statements[0], id, tenantID, tag, err)
		}
		statements = statements[1:]
	}
	return nil
}

// The writers race with the streams for their own follower rows, while the cuts exchange owners and followers.
func TestRouter_KeyUpdatesRaceWithStreamsAndCuts(t *testing.T) {
	t.Parallel()
	f := &migrationFixture{fixture: newFixture(t, keyUpdateSchema)}
	address := f.startRouter(f.store.view)
	f.startMove()
	f.runRequest(shardmap.CommandCutover, 30)
	ctx, stopWriters := context.WithCancel(t.Context())
	defer stopWriters()
	var writers errgroup.Group
	for id := 1; id <= 3; id++ {
		conn, random := f.connectRouter(address), rand.New(rand.NewPCG(2, uint64(id)))
		writers.Go(func() (err error) {
			for ctx.Err() == nil && err == nil {
				err = writeOwnRow(t.Context(), conn, ownRowWrites[random.IntN(len(ownRowWrites))], id, 1+random.IntN(keyValueCount))
			}
			for index := 0; index < len(ownRowWrites) && err == nil; index++ { // This restores the oracle's rows.
				err = writeOwnRow(t.Context(), conn, ownRowWrites[index], id, id)
			}
			return err
		})
	}
	for _, command := range []shardmap.Command{
		shardmap.CommandCutover, shardmap.CommandVerify, shardmap.CommandRollback, shardmap.CommandCutover,
	} {
		f.runRequest(command, 60)
		time.Sleep(time.Second)
	}
	stopWriters()
	require.NoError(t, writers.Wait())
	f.requireVerified()
}
