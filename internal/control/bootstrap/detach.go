package bootstrap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/datapath/applier"
	"github.com/pgrekey/pgrekey/internal/datapath/reader"
	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/storedtime"
	"github.com/pgrekey/pgrekey/internal/shard/directclient"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/twophase"
)

// DetachServers restores the sequences and removes the fence on the attached shards, forgets
// the shards, and returns their names. After a failure it can be called again.
//
// Only the routers can locate a row in a layout that a move created, and Attach cannot adopt it again.
// If the current layout is such a layout, its shards therefore stay attached unless includesAll is true.
// Nothing is changed if serving shards would be detached, and confirmOutage returns an error for them.
// warn gets what the operator must still remove.
func (s *Session) DetachServers(ctx context.Context, includesAll bool, confirmOutage func(shards []string) error, warn func(text string),
) ([]string, error) {
	state, err := s.store.LoadState(ctx)
	if err != nil || state.Map == nil {
		return nil, cmp.Or(err, errors.New("the cluster is not initialized"))
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(state.Groups)), func(name string) bool { return state.Groups[name].Attachment == nil })
	if len(names) == 0 && !state.Map.IsDetached {
		return nil, errors.New("the cluster has no attached shard")
	}
	includesCurrent := includesAll || state.Map.IsDetached || state.Map.Current.UsesExistingFunction() && !state.Map.Current.IsPartialResult
	if !includesCurrent {
		names = slices.DeleteFunc(names, state.Map.Current.HasShard)
	}
	endsService := includesCurrent && !state.Map.IsDetached && state.IsAttached(state.Map.Current)
	if endsService {
		if err := s.checkSavedDuplicates(ctx, state); err != nil {
			return nil, err
		}
	}
	if err := s.checkMapIsCurrent(ctx, state); err != nil {
		return nil, err
	}
	if endsService && state.Map.Move == nil {
		if err := confirmOutage(state.Map.Current.Shards); err != nil {
			return nil, err
		}
	}
	shardMap, err := s.store.UpdateMap(ctx, func(shardMap *shardmap.Map) error {
		if shardMap.Move != nil || shardMap.LastLayoutID != state.Map.LastLayoutID || shardMap.Current.ID != state.Map.Current.ID {
			return errors.New("a move is running; end it with `pgrekey reshard abort` or `pgrekey reshard retire` first")
		}
		if shardMap.Migration != nil {
			return fmt.Errorf("a migration of role %q is running; run the command again when it has ended", shardMap.Migration.User)
		}
		if len(names) == 0 && !includesCurrent {
			return errors.New("no retired shard is attached; --all detaches the current shards, " +
				"after which no router serves them and they cannot be attached again")
		}
		shardMap.IsDetached = shardMap.IsDetached || includesCurrent && state.IsAttached(shardMap.Current)
		return nil
	})
	if err != nil {
		return nil, err
	}
	groups := make([]*shardmap.Group, len(names))
	for index, name := range names {
		groups[index] = state.Groups[name]
	}
	s.dropSpareSlots(ctx, shardMap, groups, warn)
	err = s.View.RunInTerms(ctx, groups, func(ctx context.Context) error { return s.detachShards(ctx, state, shardMap, names) })
	if err != nil {
		return nil, fmt.Errorf("%w; run the command again, after `pgrekey reshard cleanup` if a retired shard is gone", err)
	}
	// Attach takes the absence of the first shard for the end of a detachment.
	for _, name := range slices.Backward(names) {
		if err := s.store.DeleteGroup(ctx, name); err != nil {
			return nil, err
		}
	}
	return names, nil
}

// checkMapIsCurrent refuses to detach shards that another cluster has taken over, which the leader notices only when it starts.
func (s *Session) checkMapIsCurrent(ctx context.Context, state *shardmap.State) error {
	const format = "the controllers' map is out of date, because %s; detach the shards in the cluster that has the later map"
	if state.Map.StaleReason != "" {
		return fmt.Errorf(format, state.Map.StaleReason)
	}
	groups := maps.Clone(state.Groups)
	maps.DeleteFunc(groups, func(name string, group *shardmap.Group) bool {
		return group.Attachment == nil || !state.Map.Current.HasShard(name)
	})
	// The detachment itself reports a shard that does not answer.
	headers, _ := readHeaders(ctx, s.openPrimaries(&shardmap.State{Groups: groups}, state.Map.Database))
	newest, err := s.store.LoadState(ctx) // It follows the reads, so a current map has at least their epochs.
	if err != nil {
		return err
	}
	for shard, header := range headers {
		if header.Epoch-1 > newest.Map.Epoch { // A tentative copy is one epoch ahead.
			return fmt.Errorf(format, fmt.Sprintf("shard %s has seen epoch %d, and the map has epoch %d", shard, header.Epoch, newest.Map.Epoch))
		}
	}
	return nil
}

// detachShards restores the databases of shards. state precedes the update that has returned shardMap.
func (s *Session) detachShards(ctx context.Context, state *shardmap.State, shardMap *shardmap.Map, shards []string) error {
	// A shard's schema has the decisions that the others' prepared transactions need.
	err := s.getPrimaries().RunOnAllShards(ctx, shards, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		return twophase.WaitUntilFinished(ctx, conn, twophase.ResolutionTimeout)
	})
	if err != nil {
		return err
	}
	if err := s.restoreSequences(ctx, state, shards); err != nil {
		return err
	}
	return s.getPrimaries().RunOnAllShards(ctx, shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		return detachShard(ctx, conn, shardMap, shard)
	})
}

// checkSavedDuplicates refuses to drop the rows that an abort has saved in the schema pgrekey of the current shards.
func (s *Session) checkSavedDuplicates(ctx context.Context, state *shardmap.State) error {
	if last := state.Map.LastMove; last == nil || last.DuplicateRowCount == 0 {
		return nil
	}
	return s.getPrimaries().RunOnAllShards(ctx, state.Map.Current.Shards, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		rowCount, err := fence.CountDuplicates(ctx, conn)
		if rowCount > 0 {
			return fmt.Errorf("the detachment is refused: %s; %s", fence.DescribeDuplicates(rowCount), fence.DuplicateRemedy)
		}
		return err
	})
}

func detachShard(ctx context.Context, conn *pgx.Conn, shardMap *shardmap.Map, shard string) error {
	if !shardMap.Current.HasShard(shard) {
		// A retired shard is closed by its ranges. Without them, the database has been put to another use.
		if _, hasRanges, err := fence.ReadEpoch(ctx, conn); err != nil || !hasRanges {
			return err
		}
		if err := removeStreams(ctx, conn, *shardMap, shard); err != nil {
			return err
		}
		// Without the fence, only the denial keeps a client from writing rows that no router serves.
		if _, err := directclient.DenyLogins(ctx, conn, shardMap); err != nil {
			return err
		}
		if _, err := directclient.EndSessions(ctx, conn, shardMap); err != nil {
			return err
		}
	} else if _, err := directclient.AdmitLogins(ctx, conn, shardMap); err != nil {
		return err
	}
	if err := storedtime.RemoveWrappers(ctx, conn); err != nil {
		return err
	}
	return fence.UninstallSchema(ctx, conn)
}

// removeStreams removes what the last move left on a closed shard that was unreachable when the move ended.
func removeStreams(ctx context.Context, conn *pgx.Conn, shardMap shardmap.Map, shard string) error {
	if shardMap.Move = shardMap.LastMove; shardMap.Move == nil {
		return nil
	}
	schema, err := change.NewSchema(&shardMap, shard)
	if err != nil {
		return nil //nolint:nilerr // Nothing is installed without a schema.
	}
	if err := reader.RemoveStream(ctx, conn, schema); err != nil {
		return err
	}
	return applier.RemoveState(ctx, conn, schema)
}
