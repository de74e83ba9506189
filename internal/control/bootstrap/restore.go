package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/maprestore"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/lookup"
	"github.com/pgrekey/pgrekey/internal/shard/mapcopy"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

const (
	// restoreTimeout is the wait for the shards' primaries. Their elections continue afterwards.
	restoreTimeout       = 2 * time.Minute
	restoreRetryInterval = 100 * time.Millisecond
)

// restoration is one restore of the map. After a failure at any step, another can begin.
type restoration struct {
	*Session
	// servers has the attached servers that the operator has listed, and serverGroups their groups under provisional names.
	servers      shardmap.ServerSet
	serverGroups []*shardmap.Group
	warnings     []string
	// lostTargets has the shards for which abortMoveToLostTargets has ended the move.
	lostTargets []string
	// lastLayoutID is the highest maprestore.Inventory.LastLayoutID.
	lastLayoutID int
}

func refuseRestore(reason, remedy string) error {
	return &refusal.Error{Operation: "the restore of the map", Problems: []refusal.Problem{{Reason: reason, Remedy: remedy}}}
}

// RestoreMap rebuilds the state of controllers that have all lost their disks, if all shards are managed. Attach does that otherwise.
// The warnings name what the lost state had and the restored one lacks.
func (s *Session) RestoreMap(ctx context.Context) (warnings []string, err error) {
	if s.View.GetState().Map != nil {
		return nil, nil
	}
	if _, err := s.registerHosts(ctx); err != nil {
		return nil, err
	}
	r := &restoration{Session: s}
	if err := r.restoreState(ctx); err != nil {
		return nil, err
	}
	return r.warnings, nil
}

func (r *restoration) restoreState(ctx context.Context) error {
	if settings := r.View.GetState().Settings; settings != nil && !settings.IsRestored {
		return refuseRestore("the controllers have begun a new cluster", "restart all of them with empty data directories")
	}
	if err := r.restoreManagedGroups(ctx, len(r.serverGroups) > 0); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, restoreTimeout)
	defer cancel()
	var lastErr error
	for {
		err := r.attemptRestore(ctx)
		if _, isRefusal := errors.AsType[*refusal.Error](err); err == nil || isRefusal {
			return err
		}
		if ctx.Err() == nil || lastErr == nil {
			lastErr = err
		}
		if timeutil.Sleep(ctx, restoreRetryInterval) != nil {
			return fmt.Errorf("%w; see `pgrekey cluster status`, then run the command again", lastErr)
		}
	}
}

func (r *restoration) attemptRestore(ctx context.Context) error {
	stored, err := r.store.LoadState(ctx)
	if err != nil || stored.Map != nil {
		return err
	}
	// The shards are read under stored, so a failover of a managed one ends the attempt.
	ctx, cancel := r.View.BindToPrimary(ctx, slices.Collect(maps.Values(stored.Groups))...)
	defer cancel()
	newest, state, err := r.identifyShards(ctx, stored)
	if err != nil {
		return err
	}
	if err := r.raiseBackupTerms(ctx, stored.Groups, newest); err != nil {
		return err
	}
	primaries := r.openPrimaries(state, newest.Map.Database)
	fences, err := readFinalFences(ctx, primaries, newest)
	if err != nil {
		return err
	}
	if len(r.lostTargets) > 0 && hasClosedRange(fences) {
		return errors.New("a cut has closed a range during the restore")
	}
	restored, err := newest.RestoreMap(fences)
	if err != nil {
		return refuseRestore(err.Error(), "recover all shards to the same time")
	}
	restored.Roles, restored.LastLayoutID = r.listRoles(newest, stored), max(restored.LastLayoutID, r.lastLayoutID)
	r.warnings = newest.DescribeOmissions(&shardmap.State{Map: restored, Groups: state.Groups})
	if len(r.lostTargets) > 0 {
		r.warnings = append(r.warnings, "the move is aborted, because its shards "+strings.Join(r.lostTargets, ", ")+" are lost; they owned no range")
	}
	// A router can have a lost map in which every range has moved.
	if cut := restored.Move.GetCut(); cut != nil && cut.IsRollback && len(restored.Move.Target.Lookups) > 0 {
		if err := lookup.RaiseEpochs(ctx, primaries.RunOnShards, restored.Move.Target.Shards, restored.Epoch); err != nil {
			return err
		}
	}
	// The copies come first, so that another restore exceeds this epoch and these terms.
	if err := writeMapCopies(ctx, primaries, restored); err != nil {
		return err
	}
	return r.storeState(ctx, restored, state)
}

// readFinalFences first makes each shard refuse the lost map's cuts, because a surviving agent can still apply a decision.
func readFinalFences(ctx context.Context, primaries *shardconn.Primaries, newest *maprestore.Copy) (map[string]maprestore.Fence, error) {
	var mutex sync.Mutex
	fences := map[string]maprestore.Fence{}
	err := primaries.RunOnShards(ctx, newest.ListFencedShards(), func(ctx context.Context, conn *pgx.Conn, shard string) error {
		version, err := mapcopy.RevokeEpochs(ctx, conn, newest.GetRestoredEpoch())
		if err != nil {
			return err
		} else if version > newest.GetVersion() {
			return fmt.Errorf("its map is newer than that of epoch %d", newest.Map.Epoch)
		}
		state, err := fence.ReadState(ctx, conn)
		mutex.Lock()
		defer mutex.Unlock()
		fences[shard] = state
		return err
	})
	return fences, err
}

// writeMapCopies stores shardMap on every shard that can own a range.
func writeMapCopies(ctx context.Context, primaries *shardconn.Primaries, shardMap *shardmap.Map) error {
	mapCopy := maprestore.NewCopy(primaries.View.GetState(), shardMap)
	writer, err := mapcopy.NewWriter(mapCopy)
	if err != nil {
		return err
	}
	return primaries.RunOnShards(ctx, mapCopy.ListFencedShards(), writer.WriteCopy)
}

// copyFirstMap follows the write of shardMap, because a later attempt would restore the copy of a failed one.
func (s *Session) copyFirstMap(ctx context.Context, shardMap *shardmap.Map) {
	_ = writeMapCopies(ctx, s.getPrimaries(), shardMap) // The leading controller repeats it.
}

// listRoles returns the listed roles, and the managed shards' own if newest has it.
func (r *restoration) listRoles(newest *maprestore.Copy, stored *shardmap.State) []auth.Role {
	own := auth.Role{Name: r.node.Credentials.ApplicationUser, Password: r.node.Credentials.ApplicationPassword}
	isListed := slices.ContainsFunc(r.servers.Roles, func(role auth.Role) bool { return role.Name == own.Name })
	if isListed || newest.Map.FindRole(own.Name) == nil || len(stored.Groups) == 0 {
		return r.servers.Roles
	}
	return append([]auth.Role{own}, r.servers.Roles...)
}

// storeState writes restored with the attached groups of state.
func (r *restoration) storeState(ctx context.Context, restored *shardmap.Map, state *shardmap.State) error {
	if r.View.GetState().Settings == nil {
		if err := r.store.BeginRestore(ctx, *state.Settings, nil); err != nil {
			return err
		}
	}
	isManaged := func(group *shardmap.Group) bool { return group.Attachment == nil }
	if err := r.store.FinishRestore(ctx, restored, slices.DeleteFunc(slices.Collect(maps.Values(state.Groups)), isManaged)); err != nil {
		return err
	}
	_, err := r.store.LoadState(ctx)
	return err
}
