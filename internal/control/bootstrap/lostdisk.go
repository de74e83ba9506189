package bootstrap

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// blockedElectionTimeout is how long the election of a new shard may have every vote and no winner.
	blockedElectionTimeout = 5 * time.Second
	maxLayoutAttemptCount  = 3
)

var errLostFirstPrimary = errors.New("a new shard lost its primary's disk before its standbys had their copies; run the command again")

// createReadyShards is createShards, but replaces a layout that has lost a shard. The groups of that layout count as those of a failed attempt.
func (s *Session) createReadyShards(ctx context.Context, request *Request) (*shardmap.Layout, error) {
	for attempt := 1; ; attempt++ {
		layout, err := s.createShards(ctx, request)
		if !errors.Is(err, errLostFirstPrimary) || attempt == maxLayoutAttemptCount {
			return layout, err
		}
	}
}

// waitForNewShards is WaitUntilReady, but fails with errLostFirstPrimary if one of shards cannot elect a primary.
func (s *Session) waitForNewShards(ctx context.Context, shards []string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, shard := range shards {
		isBlocked := func(state *shardmap.State) bool {
			group := state.Groups[shard]
			return group != nil && group.Election != nil && group.Election.WinnerIndex == nil && !slices.Contains(group.Election.Votes, nil)
		}
		go func() {
			for ctx.Err() == nil {
				_, _ = s.View.WaitUntil(ctx, isBlocked) // It fails only when ctx ends.
				if !s.View.WaitWithTimeout(ctx, blockedElectionTimeout, func(state *shardmap.State) bool { return !isBlocked(state) }) {
					cancel(errLostFirstPrimary)
				}
			}
		}()
	}
	return WaitUntilReady(ctx, s.View, s.Connector, shards)
}
