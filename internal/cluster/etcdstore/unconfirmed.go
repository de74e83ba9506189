package etcdstore

import (
	"context"
	"errors"
	"os"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

var errMarkNotRequired = errors.New("the map needs no confirmation")

// overrideMarkerName is a file that exists from before a start that only the operator's override permits, until the map is marked.
// After a crash in between, the next start needs no override. The file contains the StartMode.
const overrideMarkerName = "may_lack_changes"

// canForceNewCluster is also true after a crash during StartAlone. etcd commits the removal of the other members
// on disk only when it campaigns, so StartFromDisk would wait forever for their votes.
func (m *Member) canForceNewCluster() bool {
	mode, _ := os.ReadFile(m.getNodePath(overrideMarkerName)) // A missing file has no mode.
	return m.node.CanForceNewCluster || StartMode(mode) == StartAlone
}

func (m *Member) consumeOverrideMarker(ctx context.Context) error {
	if !fileutil.IsPresent(m.getNodePath(overrideMarkerName)) {
		return nil
	}
	if err := m.store.markMapUnconfirmed(ctx); err != nil {
		return err
	}
	return os.Remove(m.getNodePath(overrideMarkerName))
}

// markMapUnconfirmed sets Map.IsUnconfirmed, and retries until ctx ends. It follows a start that can have lost committed changes.
func (s *Store) markMapUnconfirmed(ctx context.Context) error {
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, membershipTimeout)
		_, err := s.UpdateMap(attemptCtx, func(shardMap *shardmap.Map) error {
			// The shards of a detached map have no fence.
			if shardMap.Current == nil || shardMap.IsUnconfirmed || shardMap.StaleReason != "" || shardMap.IsDetached {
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
