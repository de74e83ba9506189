package etcdstore

import (
	"context"
	"errors"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

var errMarkNotRequired = errors.New("the map needs no confirmation")

// markMapUnconfirmed sets Map.IsUnconfirmed, and retries until ctx ends. It follows a start that can have lost committed changes.
func (s *Store) markMapUnconfirmed(ctx context.Context) error {
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, membershipTimeout)
		_, err := s.UpdateMap(attemptCtx, func(shardMap *shardmap.Map) error {
			// The shards of a detached map have no fence, and those of an earlier format have none that can be read.
			if shardMap.Current == nil || shardMap.IsUnconfirmed || shardMap.StaleReason != "" || shardMap.IsDetached || shardMap.NeedsUpgrade() {
				return errMarkNotRequired
			}
			shardMap.IsUnconfirmed = true
			shardMap.Epoch-- // The next epoch can be a lost one.
			if shardMap.Move != nil {
				shardMap.Move.BlockedReason = shardmap.ErrUnconfirmed.Error()
			}
			return nil
		})
		cancel()
		if err == nil || errors.Is(err, errMarkNotRequired) {
			return nil
		}
		s.member.logger.Warn("cannot mark the map as unconfirmed; retrying", "error", err)
		if err := timeutil.Sleep(ctx, retryDelay); err != nil {
			return err
		}
	}
}
