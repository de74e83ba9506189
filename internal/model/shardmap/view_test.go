package shardmap_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestView_WaitUntil(t *testing.T) {
	t.Parallel()
	const lastEpoch = 1000
	view := shardmap.NewView(&shardmap.State{Map: &shardmap.Map{}})
	go func() {
		for epoch := range int64(lastEpoch + 1) {
			view.SetState(&shardmap.State{Map: &shardmap.Map{Epoch: epoch}})
		}
	}()
	state, err := view.WaitUntil(t.Context(), func(state *shardmap.State) bool { return state.Map.Epoch == lastEpoch })
	require.NoError(t, err)
	require.Same(t, view.GetState(), state)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = view.WaitUntil(ctx, func(*shardmap.State) bool { return false })
	require.ErrorIs(t, err, context.Canceled)
}
