package workflow_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// rotateElections keeps one new shard without a primary at all times, each for 1 s, until the returned function is called.
func (f *fixture) rotateElections() (stop func()) {
	setElection := func(shard string) {
		f.store.updateGroups(func(group *shardmap.Group) {
			if group.Election = nil; group.Name == shard {
				group.Election = &shardmap.Election{}
			}
		})
	}
	setElection(f.layouts[1][0])
	return f.runInBackground(func(ctx context.Context) {
		for index := 1; timeutil.Sleep(ctx, time.Second) == nil; index++ {
			setElection(f.layouts[1][index%newShardCount])
		}
		setElection("")
	})
}

func TestWorkflow_EndsAPhaseWhileOneShardIsAlwaysUnavailable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(100))
	f.startMove()
	f.waitUntilStreaming()
	f.rotateElections()
	_, err := f.store.UpdateMap(t.Context(), func(shardMap *shardmap.Map) error {
		shardMap.Move.Phase, shardMap.Move.PhaseEpoch = shardmap.PhaseReversing, shardMap.Epoch
		return nil
	})
	require.NoError(t, err)
	f.waitUntilStreaming()
}

func TestWorkflow_VerifiesWhileOneShardIsAlwaysUnavailable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(100))
	f.startMove()
	f.waitUntilStreaming()
	f.rotateElections()
	f.runRequest(shardmap.CommandVerify, 0)
	require.True(t, f.getStatus().IsVerified)
}
