package workflow

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/migration"
)

// migrationReportDelay is how long a move waits for a migration before its status says so.
const migrationReportDelay = 2 * time.Second

func (w *Workflow) resolveMigrations(ctx context.Context) {
	resolver := migration.Resolver{Cluster: migration.Cluster{View: w.Shuffle.View, Store: w.Store, Connector: w.Connector}, Logger: w.Logger}
	resolver.Run(ctx)
}

// isHeldByMigration reports whether the next step of the move must wait. A cut needs no
// agreement on the schema, so traffic can return to the old layout during a migration too.
func isHeldByMigration(shardMap *shardmap.Map) bool {
	move := shardMap.Move
	if shardMap.Migration == nil || move.Cut != nil {
		return false
	}
	isRollingBack := move.Request != nil && (move.Request.Command == shardmap.CommandRollback ||
		move.Request.Command == shardmap.CommandAbort && move.HasMovedRanges())
	return !isRollingBack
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

// checkNoMigrationSince refuses to start a move whose plan was made under planned.
func checkNoMigrationSince(planned, newest *shardmap.Map) error {
	if planned.Migration != nil || newest.Migration != nil || newest.SchemaVersion != planned.SchemaVersion {
		return errors.New("a migration ran during the planning")
	}
	return nil
}
