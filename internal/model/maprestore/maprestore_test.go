package maprestore_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/model/maprestore"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// newMap returns a move of two ranges from the shards a and b to x and y.
func newMap() *shardmap.Map {
	return &shardmap.Map{
		Epoch: 5, Current: &shardmap.Layout{ID: 1, Shards: []string{"a", "b"}},
		Move: &shardmap.Move{
			Target: &shardmap.Layout{ID: 2, Shards: []string{"x", "y"}, LowerBounds: make([]keyspace.ID, 2), RangeShards: []int{0, 1}},
			Phase:  shardmap.PhaseStreaming, Moved: shardmap.NewRangeSet(2), EverMoved: shardmap.NewRangeSet(2),
			IsVerified: true, Request: &shardmap.Request{Command: shardmap.CommandCutover},
		},
	}
}

// parseFences reads the states of a, b, x and y. Each is S, F or C for the mode, and the ID of the last cut.
func parseFences(states [4]string) map[string]maprestore.Fence {
	fences := map[string]maprestore.Fence{}
	for index, shard := range newMap().ListShards() {
		state := maprestore.Range{IsServing: states[index][0] == 'S', IsClosed: states[index][0] == 'C', CutID: int64(states[index][1] - '0')}
		fences[shard] = maprestore.Fence{RangeLayoutID: 2, Ranges: map[int]maprestore.Range{0: state, 1: state}}
	}
	return fences
}

func TestCopy_RestoreMap(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		states                   [4]string
		moved, everMoved, opened []int
		expectedError            string
	}{
		"no cut":                 {states: [4]string{"S0", "S0", "C0", "C0"}},
		"partly frozen":          {states: [4]string{"F7", "S0", "C0", "C0"}, opened: []int{0, 1}},
		"closed and thawed":      {states: [4]string{"C7", "S7", "C0", "C0"}, opened: []int{0, 1}},
		"closed":                 {states: [4]string{"C7", "C7", "C0", "C0"}, opened: []int{0, 1}},
		"partly opened":          {states: [4]string{"C7", "C7", "S7", "C0"}, moved: []int{0}, everMoved: []int{0}, opened: []int{1}},
		"finished":               {states: [4]string{"C7", "C7", "S7", "S7"}, moved: []int{0, 1}, everMoved: []int{0, 1}},
		"rollback partly closed": {states: [4]string{"C7", "C7", "C8", "F8"}, moved: []int{0, 1}, everMoved: []int{0, 1}, opened: []int{0, 1}},
		"rollback partly opened": {states: [4]string{"S8", "C7", "C8", "C8"}, everMoved: []int{0, 1}, opened: []int{0, 1}},
		"closed after rollback":  {states: [4]string{"C9", "C9", "C8", "C8"}, everMoved: []int{0, 1}, opened: []int{0, 1}},
		"old backup":             {states: [4]string{"S0", "C7", "S7", "S7"}, expectedError: "range 0 is open on shard x and in the old layout"},
	} {
		t.Run(name, func(t *testing.T) {
			stored := &maprestore.Copy{Map: newMap()}
			restored, err := stored.RestoreMap(parseFences(test.states))
			require.Equal(t, newMap(), stored.Map)
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			move := restored.Move
			require.ElementsMatch(t, test.moved, move.Moved.ListRanges())
			require.ElementsMatch(t, test.everMoved, move.EverMoved.ListRanges())
			require.ElementsMatch(t, test.moved, move.ListUnverifiedRanges().ListRanges())
			require.True(t, move.Request.IsDone && !move.IsVerified)
			if test.opened == nil {
				require.Nil(t, move.Cut)
				return
			}
			require.Equal(t, &shardmap.Cut{
				ID: restored.Epoch, Ranges: test.opened, IsRollback: !move.Moved.Contains(test.opened[0]),
				Decision: shardmap.DecisionCommitted, DecisionEpoch: restored.Epoch,
			}, move.Cut)
		})
	}
}

func TestNewCopy_OmitsPasswords(t *testing.T) {
	t.Parallel()
	shardMap, role := newMap(), auth.Role{Name: "web", Password: "secret"}
	attachment := &shardmap.Attachment{Login: auth.Login{Role: role}, SystemID: "1", Addresses: []string{"server:1"}}
	shardMap.Roles, shardMap.Move.AttachedGroups = []auth.Role{role}, []*shardmap.Group{{Name: "x", Attachment: attachment}}
	created := maprestore.NewCopy(&shardmap.State{}, shardMap)
	encoded, err := json.Marshal(created)
	require.NoError(t, err)
	require.NotContains(t, string(encoded), "secret")
	require.Equal(t, "x", created.FindShard(attachment))

	created.Map.Move.Phase = shardmap.PhaseProvisioning
	require.Equal(t, []string{"b", "x"}, created.ListMissingShards(map[string]*shardmap.Group{"a": {}}))
}

func cloneGroup(t *testing.T, group *shardmap.Group) (clone *shardmap.Group) {
	encoded, err := json.Marshal(group)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &clone))
	return clone
}

func restoreGroups(instances ...maprestore.Instance) []*shardmap.Group {
	inventories := map[string]*maprestore.Inventory{}
	for index, instance := range instances {
		inventories[fmt.Sprint("host", index)] = &maprestore.Inventory{Instances: map[string]maprestore.Instance{"shard": instance}}
	}
	return maprestore.RestoreManagedGroups(inventories)
}

func TestRestoreManagedGroups(t *testing.T) {
	t.Parallel()
	group := &shardmap.Group{Replicas: make([]shardmap.Replica, 3), Term: 1, TimelineStart: shardmap.WALPosition{Timeline: 1}, LastTimeline: 1}
	require.Empty(t, restoreGroups(maprestore.Instance{Group: group}), "one host is no quorum")
	afterPromotion := restoreGroups(maprestore.Instance{Group: group}, maprestore.Instance{Group: group, Timeline: 2})[0]
	require.NotNil(t, afterPromotion.Election)
	require.EqualValues(t, 3, afterPromotion.LastTimeline)

	successor := shardmap.Replica{Host: "successor", Generation: 1}
	for _, step := range []failover.Step{
		failover.BeginReplacement(1, 2, successor), failover.PromoteLearner(1, successor), failover.FinishReplacement(1, successor),
	} {
		previous := cloneGroup(t, group)
		require.NoError(t, step(group))
		expected := cloneGroup(t, group)
		expected.Term += maprestore.CounterIncrement
		require.Equal(t, []*shardmap.Group{expected}, restoreGroups(maprestore.Instance{Group: previous}, maprestore.Instance{Group: group}))
	}
}
