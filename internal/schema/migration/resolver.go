package migration

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/failpoint"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

const (
	resolverRetryInterval = 100 * time.Millisecond
	sqlAlignmentTimeout   = 5 * time.Second
)

// errPending means that a step must be repeated after pollInterval.
var errPending = errors.New("the migration is still running")

// Resolver ends the migrations in the map. Its steps are idempotent, so any number of them may run.
type Resolver struct {
	Cluster
	Logger *slog.Logger
}

// Run returns when ctx ends.
func (r *Resolver) Run(ctx context.Context) {
	var lastFailure string
	for {
		state, err := r.View.WaitUntil(ctx, func(state *shardmap.State) bool { return state.Map != nil && state.Map.Migration != nil })
		if err != nil || ctx.Err() != nil {
			return
		}
		stepCtx, cancel := r.bindToState(ctx, state)
		if err := r.runStep(stepCtx, state.Map); err != nil && stepCtx.Err() == nil && err.Error() != lastFailure {
			lastFailure = err.Error()
			r.Logger.Warn("cannot resolve a migration yet", "migration", state.Map.Migration.ID, "error", err)
		}
		_ = timeutil.Sleep(stepCtx, resolverRetryInterval)
		cancel()
	}
}

// bindToState returns a context that ends when the migration of state needs another step, or one of its shards has another primary.
func (r *Resolver) bindToState(ctx context.Context, state *shardmap.State) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	seen, shards := state.Map.Migration, state.Map.ListShards()
	go func() {
		defer cancel()
		_, _ = r.View.WaitUntil(ctx, func(newest *shardmap.State) bool {
			record := findMigration(newest.Map, seen.ID)
			return record == nil || record.IsAborted != seen.IsAborted || (record.Proposal == nil) != (seen.Proposal == nil) ||
				!slices.Equal(listRemainingShards(newest.Map), listRemainingShards(state.Map)) ||
				slices.ContainsFunc(shards, func(shard string) bool { return newest.Groups[shard] != state.Groups[shard] })
		})
	}()
	return ctx, cancel
}

func (r *Resolver) runStep(ctx context.Context, shardMap *shardmap.Map) error {
	if shardMap.Migration.IsAborted {
		return r.removeIndexBuild(ctx, shardMap)
	}
	if err := r.waitUntilRouterLeaves(ctx, shardMap); err != nil {
		return err
	}
	// The locks go while the outcome is read, which a shard that is down can delay.
	var terminating sync.WaitGroup
	defer terminating.Wait()
	terminating.Go(func() { r.terminateReachableSessions(context.WithoutCancel(ctx), shardMap) })
	if shardMap.Migration.Proposal != nil {
		return r.publishOutcome(ctx, shardMap)
	}
	return r.updateMigration(ctx, shardMap.Migration.ID, func(newest *shardmap.Map) error {
		if newest.Migration.Proposal == nil {
			abortMigration(newest)
		}
		return nil
	})
}

// AbortUnlessProposed ends the migration of shardMap and its sessions, unless it may already have committed on a shard.
func (r *Resolver) AbortUnlessProposed(ctx context.Context, shardMap *shardmap.Map) error {
	isAborted := false
	err := r.updateMigration(ctx, shardMap.Migration.ID, func(newest *shardmap.Map) error {
		if isAborted = newest.Migration.Proposal == nil; isAborted {
			abortMigration(newest)
		}
		return nil
	})
	if err == nil && isAborted {
		r.terminateReachableSessions(context.WithoutCancel(ctx), shardMap)
	}
	return err
}

func abortMigration(shardMap *shardmap.Map) {
	if shardMap.Migration.Proposal, shardMap.Migration.IsAborted = nil, true; shardMap.Migration.IndexBuild == nil {
		shardMap.Migration = nil
	}
}

// runOnShards calls run for each of shards, again for as long as it returns errPending.
func (r *Resolver) runOnShards(ctx context.Context, shards []string, run ShardFunc) error {
	primaries := &shardconn.Primaries{View: r.View, Connector: r.Connector}
	return primaries.RunOnShards(ctx, shards, func(ctx context.Context, conn *pgx.Conn, shard string) error {
		shardIndex := slices.Index(shards, shard)
		err := run(ctx, conn, shardIndex)
		for errors.Is(err, errPending) && timeutil.Sleep(ctx, pollInterval) == nil {
			err = run(ctx, conn, shardIndex)
		}
		return err
	})
}

// publishOutcome relies on the schema lock, which the transaction took on every shard before the
// proposal: where it is free the transaction has ended, and the schema version says how.
func (r *Resolver) publishOutcome(ctx context.Context, shardMap *shardmap.Map) error {
	id, shards := shardMap.Migration.ID, listRemainingShards(shardMap)
	isCommitted := make([]bool, len(shards))
	err := r.runOnShards(ctx, shards, func(ctx context.Context, conn *pgx.Conn, shardIndex int) error {
		if isLocked, err := fence.IsSchemaLocked(ctx, conn); err != nil {
			return err
		} else if isLocked {
			return errPending
		}
		version, err := fence.ReadSchemaVersion(ctx, conn)
		if isCommitted[shardIndex] = version == id; err == nil && version == id && shardMap.Move != nil {
			err = drift.UpdateRecords(ctx, conn, id)
		}
		if err == nil { // A restarted or deposed primary can show what its standbys do not have.
			_, err = fence.EmitBarrier(ctx, conn)
		}
		return err
	})
	if err != nil {
		return err
	}
	if index := slices.Index(isCommitted, !isCommitted[0]); index >= 0 {
		return fmt.Errorf("shards %s and %s have different outcomes", shards[0], shards[index])
	}
	if isCommitted[0] {
		r.alignRecordedSQL(ctx, shards)
	}
	failpoint.Reach("migration-outcome-read")
	return r.updateMigration(ctx, id, func(newest *shardmap.Map) error {
		switch proposal := newest.Migration.Proposal; {
		case proposal == nil:
		case isCommitted[0]:
			*newest = *newest.WithSchema(proposal)
			newest.SchemaVersion, newest.Migration = id, nil
			newest.MigratedLayoutID = shardMap.Current.ID
			if move := shardMap.Move; move != nil && slices.ContainsFunc(shards, move.Target.HasShard) {
				newest.MigratedLayoutID = move.Target.ID
			}
		default:
			abortMigration(newest)
		}
		return nil
	})
}

// alignRecordedSQL only logs a failure, because the leader repeats the alignment periodically.
func (r *Resolver) alignRecordedSQL(ctx context.Context, shards []string) {
	ctx, cancel := context.WithTimeout(ctx, sqlAlignmentTimeout)
	defer cancel()
	primaries := &shardconn.Primaries{View: r.View, Connector: r.Connector}
	if err := (&fence.SQLAlignment{RunOnPrimaries: primaries.RunOnShards, Shards: shards}).AlignShards(ctx); err != nil {
		r.Logger.Warn("cannot record the SQL of a migration's objects yet", "error", err)
	}
}

// listRemainingShards omits the layout that a running request closes without a verification. One of its shards can be lost for good.
func listRemainingShards(shardMap *shardmap.Map) []string {
	move := shardMap.Move
	switch {
	case move == nil || move.Request == nil || move.Request.IsDone || move.Cut != nil:
	case move.Request.Command == shardmap.CommandAbort && !move.HasMovedRanges() &&
		(move.Request.SkipVerification || move.EverMoved.CountRanges() == 0):
		return shardMap.Current.Shards
	case move.Request.Command == shardmap.CommandRetire && move.Request.SkipVerification:
		return move.Target.BuildResult(shardMap.Current).Shards
	}
	return shardMap.ListShards()
}

func (r *Resolver) removeIndexBuild(ctx context.Context, shardMap *shardmap.Map) error {
	err := r.runOnShards(ctx, listRemainingShards(shardMap), func(ctx context.Context, conn *pgx.Conn, _ int) error {
		err := dropBuiltIndex(ctx, conn, shardMap.Migration)
		if err == nil {
			_, err = fence.EmitBarrier(ctx, conn)
		}
		return err
	})
	if err != nil {
		return err
	}
	return r.updateMigration(ctx, shardMap.Migration.ID, func(newest *shardmap.Map) error {
		newest.Migration = nil
		return nil
	})
}
