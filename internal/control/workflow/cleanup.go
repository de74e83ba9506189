package workflow

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
	"github.com/pgrekey/pgrekey/internal/shard/twophase"
)

// CleanupRequest has the arguments of DeleteRetiredShards.
type CleanupRequest struct {
	ConfirmedShards []string `json:"confirmed_shards,omitempty"`
	// IgnoredSlots names the slots of logical consumers that may be deleted.
	IgnoredSlots []string `json:"ignored_slots,omitempty"`
}

// DeleteRetiredShards deletes the servers and data of every shard that no layout
// in use has, and returns their names. The servers of an attached shard stay as they are.
// It deletes only those in request.ConfirmedShards. If that is empty, it only returns the names of all.
func (w *Workflow) DeleteRetiredShards(ctx context.Context, request CleanupRequest) ([]string, error) {
	state, err := w.loadState(ctx)
	if err != nil {
		return nil, err
	}
	if state.Map.IsUnconfirmed {
		return nil, shardmap.ErrUnconfirmed
	}
	retired := slices.DeleteFunc(slices.Sorted(maps.Keys(state.Groups)), func(shard string) bool { return state.Map.FindLayout(shard) != nil })
	if err := checkNotStale(state.Map); err != nil || len(request.ConfirmedShards) == 0 {
		return retired, err
	}
	retired = slices.DeleteFunc(retired, func(shard string) bool { return !slices.Contains(request.ConfirmedShards, shard) })
	if err := w.checkDeletedConsumers(ctx, state, retired, request.IgnoredSlots); err != nil {
		return nil, err
	}
	for _, shard := range retired {
		if err := w.waitForAttachedTransactions(ctx, state, shard); err != nil {
			return nil, fmt.Errorf("shard %s: %w", shard, err)
		}
		if err := w.Store.DeleteGroup(ctx, shard); err != nil {
			return nil, fmt.Errorf("delete shard %s: %w", shard, err)
		}
	}
	return retired, nil
}

// waitForAttachedTransactions keeps a prepared transaction from staying for good on a server that
// outlives its shard. An unreachable server does not count, because forgetting it is the remedy for its loss.
func (w *Workflow) waitForAttachedTransactions(ctx context.Context, state *shardmap.State, shard string) error {
	if state.Groups[shard].Attachment == nil {
		return nil
	}
	primaries := shardconn.NewFixedPrimaries(w.Connector, state, state.Map.Database)
	return w.Shuffle.View.RunInTerms(ctx, []*shardmap.Group{state.Groups[shard]}, func(ctx context.Context) (waitErr error) {
		_ = primaries.RunOnShard(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error { // It fails if it cannot connect.
			waitErr = twophase.WaitUntilFinished(ctx, conn, twophase.ResolutionTimeout)
			return nil
		})
		return waitErr
	})
}
