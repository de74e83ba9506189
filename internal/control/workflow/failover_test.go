package workflow

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestFailoverTracker_WaitsOnlyAfterAFailover(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		previous, current *shardmap.Group
		expectedError     error
	}{
		"new group":        {nil, &shardmap.Group{Term: 1}, nil},
		"same term":        {&shardmap.Group{Term: 1}, &shardmap.Group{Term: 1}, nil},
		"running election": {&shardmap.Group{Term: 2, Election: &shardmap.Election{}}, &shardmap.Group{Term: 2, Election: &shardmap.Election{}}, nil},
		"new term":         {&shardmap.Group{Term: 1}, &shardmap.Group{Term: 2}, context.Canceled},
		"end of election":  {&shardmap.Group{Term: 2, Election: &shardmap.Election{}}, &shardmap.Group{Term: 2}, context.Canceled},
	} {
		var tracker failoverTracker
		tracker.groups = map[string]*shardmap.Group{"shard": test.previous}
		tracker.recordState(&shardmap.State{Groups: map[string]*shardmap.Group{"shard": test.current}})
		ctx, cancel := context.WithCancel(t.Context())
		cancel() // A wait then returns the error of ctx.
		require.ErrorIs(t, tracker.waitForBacklog(ctx), test.expectedError, name)
	}
}
