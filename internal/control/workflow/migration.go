package workflow

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/migration"
)

const (
	// migrationReportDelay is how long a move waits for a migration before its status says so.
	migrationReportDelay = 2 * time.Second
	// blockedRollbackTimeout is how long a rollback may return no range before an open migration is aborted.
	blockedRollbackTimeout = 5 * time.Second
	// migrationHoldTimeout is how long the start of a move waits for a running migration before it plans.
	migrationHoldTimeout = 5 * time.Second
)

func (w *Workflow) resolveMigrations(ctx context.Context) {
	resolver := migration.Resolver{Cluster: migration.Cluster{View: w.Shuffle.View, Store: w.Store, Connector: w.Connector}, Logger: w.Logger}
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { abortBlockingMigrations(ctx, &resolver) })
	resolver.Run(ctx)
}

// abortBlockingMigrations ends each migration during which a rollback makes no progress. The migration's
// locks can stop the streams for as long as its client likes. An index build takes no such lock.
func abortBlockingMigrations(ctx context.Context, resolver *migration.Resolver) {
	canBlockRollback := func(state *shardmap.State) bool {
		if state.Map == nil || state.Map.Migration == nil || !isRollingBack(state.Map.Move) {
			return false
		}
		running := state.Map.Migration
		return state.Map.Move.HasMovedRanges() && !state.Map.Move.Request.IsDone && running.Proposal == nil && running.IndexBuild == nil
	}
	for ctx.Err() == nil {
		seen, err := resolver.View.WaitUntil(ctx, canBlockRollback)
		if err != nil {
			return
		}
		hasProgressed := resolver.View.WaitWithTimeout(ctx, blockedRollbackTimeout, func(state *shardmap.State) bool {
			return !canBlockRollback(state) || state.Map.Migration.ID != seen.Map.Migration.ID || !state.Map.Move.HasSameOwners(seen.Map.Move)
		})
		if !hasProgressed && ctx.Err() == nil {
			err := resolver.AbortUnlessProposed(ctx, seen.Map)
			resolver.Logger.Warn("aborting a migration that blocks a rollback", "migration", seen.Map.Migration.ID, "error", err)
		}
	}
}

// isRollingBack accepts a nil move.
func isRollingBack(move *shardmap.Move) bool {
	return move != nil && move.Request != nil && (move.Request.Command == shardmap.CommandRollback ||
		move.Request.Command == shardmap.CommandAbort && move.HasMovedRanges())
}

// isHeldByMigration reports whether the next step of the move must wait. A cut needs no
// agreement on the schema, so traffic can return to the old layout during a migration too.
func isHeldByMigration(shardMap *shardmap.Map) bool {
	move := shardMap.Move
	if shardMap.Migration == nil || move.Cut != nil {
		return false
	}
	return !isRollingBack(move)
}

// isInterruptedByMigration reports whether a step that began under seen holds up a migration, or has an outdated schema.
func isInterruptedByMigration(seen, newest *shardmap.Map) bool {
	running := newest.Migration
	// A verification keeps no table lock, but an index build waits for its snapshots.
	if seen.Migration == nil && seen.Move.Phase == shardmap.PhaseStreaming && seen.GetVerification() != nil {
		return running != nil && running.IndexBuild != nil
	}
	return newest.SchemaVersion != seen.SchemaVersion ||
		seen.Migration == nil && running != nil && running.HasWaitedForLock && newest.Move != nil && isHeldByMigration(newest)
}

func (d *driver) waitForMigration(ctx context.Context, shardMap *shardmap.Map) error {
	if !d.Shuffle.View.WaitWithTimeout(ctx, migrationReportDelay, func(state *shardmap.State) bool { return state.Map.Migration == nil }) {
		return fmt.Errorf("waiting for a migration of role %q", shardMap.Migration.User)
	}
	return nil
}

// checkUpdateDuringMigration refuses an update of the move from expected to updated that may rest
// on another schema: a change of phase, or a failure that a migration's own DDL can have caused.
func checkUpdateDuringMigration(expected, updated *shardmap.Map) error {
	move := updated.Move
	if updated.SchemaVersion != expected.SchemaVersion ||
		updated.Migration != nil && (move == nil || move.Phase != expected.Move.Phase || move.Request != nil && move.Request.Error != "") {
		return errSuperseded
	}
	return nil
}

// holdMigrations keeps frequent migrations from outdating every plan of a move. Without the hold, checkNoMigrationSince still decides.
func (w *Workflow) holdMigrations(ctx context.Context, shardMap *shardmap.Map) (release func()) {
	ctx, cancel := context.WithTimeout(ctx, migrationHoldTimeout)
	defer cancel()
	cluster := &migration.Cluster{View: w.Shuffle.View, Store: w.Store, Connector: w.Connector}
	release, err := cluster.HoldMigrations(ctx, shardMap.ListShards()[0], w.loadState)
	if err != nil {
		w.Logger.Info("planning a move without holding the migrations", "error", err)
		return func() {}
	}
	return release
}

// checkNoMigrationSince refuses to start a move whose plan was made under planned.
func checkNoMigrationSince(planned, newest *shardmap.Map) error {
	if planned.Migration != nil || newest.Migration != nil || newest.SchemaVersion != planned.SchemaVersion {
		return errors.New("a migration ran during the planning")
	}
	return nil
}
