package workflow_test

import (
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// updateGroups applies update to a copy of each group.
func (s *memoryStore) updateGroups(update func(*shardmap.Group)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := *s.view.GetState()
	state.Groups = maps.Clone(state.Groups)
	for shard, group := range state.Groups {
		state.Groups[shard] = new(*group)
		update(state.Groups[shard])
	}
	s.view.SetState(&state)
}

// setSwitchover makes shard the only one in a switchover.
func (f *fixture) setSwitchover(shard string) {
	f.store.updateGroups(func(group *shardmap.Group) {
		if group.Switchover = nil; group.Name == shard {
			group.Switchover = &shardmap.Switchover{ID: "test"}
		}
	})
}

func TestCut_MovesTheRangesOfAShardInASwitchoverLast(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(100))
	f.startMove()
	f.waitUntilStreaming()
	shard := f.layouts[1][0]
	f.setSwitchover(shard)
	f.submitRequest(shardmap.CommandCutover, 100)
	f.waitUntil("only that shard's ranges remain", func(status *workflow.Status) bool {
		require.Zero(t, f.getMap().Move.GetOwnedRanges(shard).CountRanges())
		return status.MovedRangeCount == status.RangeCount-f.getMap().Move.GetAssignedRanges(shard).CountRanges() &&
			strings.Contains(status.BlockedReason, shard+": its primary is changing")
	})
	f.setSwitchover("")
	require.Empty(t, f.waitForRequest())
	f.requireLayoutsEqualOracle()
}

func TestCut_AbortsIfAFollowerBeginsToChangeItsPrimary(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(100))
	f.startMove()
	f.waitUntilStreaming()
	// The lock delays the freeze of a cut that has begun.
	owner := f.conns[f.layouts[0][0]]
	f.executeSQL(owner, "BEGIN; SELECT FROM pgrekey.shard_state FOR SHARE")
	_, err := f.workflow.SubmitRequest(t.Context(), f.getMap().Epoch, shardmap.Request{
		Command: shardmap.CommandCutover, Span: shardmap.RangeSpan{Count: 1},
	})
	require.NoError(t, err)
	f.waitUntil("the cut waits for the lock", func(*workflow.Status) bool {
		return len(f.queryTexts(owner, "SELECT pid::text FROM pg_locks WHERE NOT granted")) > 0
	})
	shard := f.getMap().Move.Target.ListShards([]int{0})[0]
	f.setSwitchover(shard)
	f.executeSQL(owner, "ROLLBACK")
	f.waitUntil("the cut has ended", func(status *workflow.Status) bool {
		require.Zero(t, status.MovedRangeCount)
		return f.getMap().Move.Cut == nil && strings.Contains(status.BlockedReason, shard+": its primary is changing")
	})
	f.setSwitchover("")
	require.Empty(t, f.waitForRequest())
}
