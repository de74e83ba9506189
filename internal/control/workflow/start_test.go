package workflow_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

func TestWorkflow_StartMove_DiscardsWhatADeposedPrimaryAnswered(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(10))
	shard, result := f.layouts[0][0], make(chan error, 1)
	lockHolder := connectAsApplication(t, f.servers[shard])
	f.executeSQL(lockHolder, "BEGIN; LOCK TABLE invoices")
	go func() {
		request := preflight.Request{
			ShardCount: newShardCount, KeyColumns: []string{"tenant_id"}, AssumeUnique: []string{preflight.AssumeAll},
		}
		_, err := f.workflow.StartMove(t.Context(), f.getMap().Epoch, request)
		result <- err
	}()
	f.waitUntilTrue(shard, "EXISTS (SELECT FROM pg_locks WHERE NOT granted)")
	state := *f.store.view.GetState()
	successor := *state.Groups[shard]
	successor.Term++
	state.Groups = maps.Clone(state.Groups)
	state.Groups[shard] = &successor
	f.store.view.SetState(&state)
	f.executeSQL(lockHolder, "COMMIT")

	require.ErrorIs(t, <-result, shardmap.ErrPrimaryChanged)
	require.Nil(t, f.getMap().Move)
	f.startMove()
}
