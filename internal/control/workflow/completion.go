package workflow

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// With many shards, one is always unavailable. A step that holds no writes therefore keeps each shard's result, and repeats only the missing ones.

const (
	// shardRetryTimeout is how long a call under withShardRetries waits for a primary. It covers a failover.
	shardRetryTimeout = 5 * time.Second
	// passValidity bounds the age of the barrier by which a stream counts as caught up.
	passValidity = 30 * time.Second
)

type shardRetriesKey struct{}

// withShardRetries makes runOnPrimary repeat a call whose shard changes its primary, so that the other shards of a fan-out keep their results.
// Those calls must be idempotent.
func withShardRetries(ctx context.Context) context.Context {
	return context.WithValue(ctx, shardRetriesKey{}, true)
}

// retryOnNewPrimary calls attempt, and under withShardRetries again after each change of the primary of shard.
func (d *driver) retryOnNewPrimary(ctx context.Context, shard string, attempt func() error) error {
	if ctx.Value(shardRetriesKey{}) == nil {
		return attempt()
	}
	hasPrimary := func(state *shardmap.State) bool {
		return state.Groups[shard] == nil || state.Groups[shard].HasPrimary()
	}
	for deadline := time.Now().Add(shardRetryTimeout); ; {
		d.Shuffle.View.WaitWithTimeout(ctx, time.Until(deadline), hasPrimary)
		err := attempt()
		isChanging := errors.Is(err, shardmap.ErrPrimaryChanged) || !hasPrimary(d.Shuffle.View.GetState())
		if err == nil || !isChanging || time.Now().After(deadline) || timeutil.Sleep(ctx, progressInterval) != nil {
			return err
		}
	}
}

// passedStreams records the sources whose streams have passed a barrier in one phase. A new leader probes them all again.
type passedStreams struct {
	phaseEpoch  int64
	recopyCount int
	passTimes   map[string]time.Time
}

// listMissingSources returns those of sources that have no valid pass in the phase of move.
func (p *passedStreams) listMissingSources(move *shardmap.Move, sources []string) []string {
	if p.passTimes == nil || p.phaseEpoch != move.PhaseEpoch || p.recopyCount != move.RecopyCount {
		*p = passedStreams{phaseEpoch: move.PhaseEpoch, recopyCount: move.RecopyCount, passTimes: map[string]time.Time{}}
	}
	return slices.DeleteFunc(slices.Clone(sources), func(shard string) bool { return time.Since(p.passTimes[shard]) < passValidity })
}
