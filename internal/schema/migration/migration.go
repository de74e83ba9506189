// Package migration runs a client's DDL on every shard of every layout, and keeps the fence, the streams and the map in step with it.
//
// A migration is one transaction of the client's role on all shards, which its router commits atomically:
//
//  1. Begin records it in the map. That excludes other migrations, forward cuts and every change of phase.
//  2. Execute runs each DDL statement.
//  3. Synchronize reads the catalogs in the transaction, refuses what a layout or a stream cannot
//     follow, and runs an approved script that fences, publishes and numbers the new objects.
//  4. Propose records the resulting schema in the map. Only then may the router commit.
//  5. Resolver, in the leading controller, asks the shards whether the transaction committed, and
//     moves the proposal into the map or discards it. It does so whether or not the router still runs.
//
// See journal/decisions/migrations.md.
package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/failpoint"
	"github.com/pgrekey/pgrekey/internal/base/refusal"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/maprestore"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/drift"
	"github.com/pgrekey/pgrekey/internal/shard/mapcopy"
)

// ShardFunc does something on the connection to the shard at shardIndex of ListShards.
type ShardFunc func(ctx context.Context, conn *pgx.Conn, shardIndex int) error

// Client is the client's transaction.
type Client interface {
	// RunOnShards calls run in parallel with the transaction's connection to each of shards. It returns
	// the first error, after which it cancels the other statements. The connections stay usable.
	RunOnShards(shards []string, run ShardFunc) error
}

// Migration is the router's side of one migration. It is not safe for concurrent use.
type Migration struct {
	cluster *Cluster
	id      int64
	// shardMap is the map at the start. Its layouts, phase and schema hold until the migration ends.
	shardMap *shardmap.Map
	shards   []string
	// admins has a connection to each of shards.
	admins connections
	// releaseLivenessLock is nil unless the lock was taken.
	releaseLivenessLock func()
	// states has the schema at the start and after each synchronization. stepSetting selects the present one.
	states []*state
	// replayable has the steps since the transaction's savepoint.
	replayable []func() error
	// savepointID numbers that savepoint. After a failed SAVEPOINT, a reused name would denote one that precedes acknowledged statements.
	savepointID int
	// builtIndexes has, for each of shards, the names of the indexes of BuildIndex.
	builtIndexes [][]string
	// hasWaitedForLock is as in shardmap.Migration.
	hasWaitedForLock bool
	// computedColumns has the results of sqlroute.DDL.ListComputedColumns for all statements so far.
	computedColumns []string
	// restartedOIDs has the first shard's sequences that any statement so far has restarted. The inventories do not show that.
	restartedOIDs []uint32
}

// ErrAborted means that the migration lost its record in the map, so that its transaction must roll back.
var ErrAborted = errors.New("the migration was aborted, because its connection to a shard was lost or it blocked a rollback")

// BusyError means that a migration cannot begin now, but can later.
type BusyError struct{ error }

// newRefusalError returns the error of a migration with one problem.
func newRefusalError(remedy, format string, arguments ...any) error {
	return newRefusal([]refusal.Problem{{Reason: fmt.Sprintf(format, arguments...), Remedy: remedy}})
}

// newRefusal returns nil if there is no problem.
func newRefusal(problems []refusal.Problem) error {
	if len(problems) == 0 {
		return nil
	}
	return &refusal.Error{Operation: "the migration", Problems: problems}
}

// BeginMigration starts a migration for the role user. It waits up to timeout for another migration, a cut or a short phase to finish.
// A refusal, here and in every method, is a *refusal.Error.
func BeginMigration(ctx context.Context, cluster *Cluster, user string, timeout time.Duration) (*Migration, error) {
	m, err := beginWithinTimeout(ctx, cluster, user, timeout)
	if busy, isBusy := errors.AsType[BusyError](err); isBusy && errors.Is(busy.error, ErrAborted) { // What ended it can have used the timeout.
		return beginWithinTimeout(ctx, cluster, user, timeout)
	}
	return m, err
}

func beginWithinTimeout(ctx context.Context, cluster *Cluster, user string, timeout time.Duration) (*Migration, error) {
	waitCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		m := &Migration{cluster: cluster}
		err := m.storeRecord(waitCtx, user)
		if err == nil {
			failpoint.Reach("migration-recorded")
			err = m.completeStart(ctx, waitCtx)
		}
		if err == nil {
			return m, nil
		}
		m.Close(ctx)
		if _, isBusy := errors.AsType[BusyError](err); !isBusy || timeutil.Sleep(waitCtx, pollInterval) != nil {
			return nil, cmp.Or(context.Cause(ctx), err)
		}
	}
}

// completeStart follows storeRecord. It returns a BusyError if a new migration can succeed, since no DDL has run yet.
func (m *Migration) completeStart(ctx, waitCtx context.Context) error {
	// DDL holds up the appliers, which would make a running cut time out.
	_, err := m.cluster.View.WaitUntil(waitCtx, func(state *shardmap.State) bool {
		return state.Map.Epoch >= m.id && state.Map.Move.GetCut() == nil
	})
	if err != nil {
		return err
	}
	err = m.readInitialState(ctx)
	// Only the record keeps the move in its phase. Without it, an abort can have removed the tables that the read uses.
	if findMigration(m.cluster.View.GetState().Map, m.id) == nil ||
		postgres.GetSQLState(err) != "" && errors.Is(m.updateRecord(ctx, func(*shardmap.Migration) {}), ErrAborted) {
		return BusyError{ErrAborted}
	}
	// The first shard that answers with one of these cancels the other reads, which closes their connections.
	_, isRefusal := errors.AsType[*refusal.Error](err)
	_, isStage := errors.AsType[StageError](err)
	if err != nil && !isRefusal && !isStage && slices.ContainsFunc(m.admins, (*pgx.Conn).IsClosed) {
		return BusyError{err}
	}
	return err
}

// checkAllowed returns why no migration can begin under shardMap.
func checkAllowed(shardMap *shardmap.Map) error {
	switch move := shardMap.Move; {
	case shardMap.IsDetached:
		return newRefusalError("run `pgrekey cluster attach`", "the cluster's shards are detached")
	case shardMap.Migration != nil:
		return BusyError{fmt.Errorf("a migration of role %q is running", shardMap.Migration.User)}
	case move == nil, move.Phase == shardmap.PhaseCopying, move.Phase == shardmap.PhaseStreaming:
		return nil
	case move.Phase == shardmap.PhaseProvisioning, move.Phase == shardmap.PhasePreparing:
		return StageError{stage: string(move.Phase) + " its new shards"}
	}
	return BusyError{fmt.Errorf("a move is in phase %s", shardMap.Move.Phase)}
}

// storeRecord takes the liveness lock first, so that Resolver never finds a new record without it.
func (m *Migration) storeRecord(ctx context.Context, user string) (err error) {
	seen := m.cluster.View.GetState().Map
	if err := checkAllowed(seen); err != nil {
		return err
	}
	m.shards = seen.ListShards()
	m.builtIndexes = make([][]string, len(m.shards))
	if m.admins, err = m.cluster.connectToPrimaries(ctx, m.shards); err == nil {
		m.releaseLivenessLock, err = m.cluster.holdLivenessLock(ctx, m.shards[0])
	}
	if err != nil {
		return BusyError{err}
	}
	m.shardMap, err = m.cluster.Store.UpdateMap(ctx, func(shardMap *shardmap.Map) error {
		if !slices.Equal(shardMap.ListShards(), m.shards) {
			return BusyError{errors.New("the layouts have changed")}
		}
		if err := checkAllowed(shardMap); err != nil {
			return err
		}
		m.id, shardMap.Migration = shardMap.Epoch, &shardmap.Migration{ID: shardMap.Epoch, User: user}
		return nil
	})
	return err
}

// readInitialState runs before the first lock on an application's table.
func (m *Migration) readInitialState(ctx context.Context) error {
	initial := &state{schema: m.shardMap.GetSchema(), shards: make([]*inventory, len(m.shards))}
	err := m.admins.runOnAll(ctx, func(ctx context.Context, conn *pgx.Conn, shardIndex int) (err error) {
		if m.shardMap.Move != nil {
			// Resolver records every definition anew, which must not hide DDL that bypassed the routers.
			if err := drift.CheckRecords(ctx, conn); err != nil {
				return err
			}
		}
		if err := checkCopyStage(ctx, conn, m.shardMap, m.shards[shardIndex]); err != nil {
			return err
		}
		initial.shards[shardIndex], err = m.readInventory(ctx, conn, shardIndex, nil)
		return err
	})
	if changed, isDrift := errors.AsType[*drift.Error](err); isDrift {
		return newRefusalError("undo that change on the shards where it ran", "%v", changed)
	} else if err != nil {
		return err
	}
	initial.problems, m.states = initial.listProblems(m.shardMap), []*state{initial}
	return nil
}

// updateRecord changes the migration's record in the map, unless Resolver has aborted it.
// A record that Resolver needs is also stored on the first shard, so that it outlives the controllers' disks.
func (m *Migration) updateRecord(ctx context.Context, update func(*shardmap.Migration)) error {
	var updated *shardmap.Map
	err := m.cluster.updateMigration(ctx, m.id, func(shardMap *shardmap.Map) error {
		if shardMap.Migration.IsAborted {
			return ErrAborted
		}
		update(shardMap.Migration)
		updated = shardMap
		return checkSingleCut(shardMap.Move, shardMap.Migration.Proposal) // A rollback can cut ranges during a migration.
	})
	if err != nil || updated.Migration.Proposal == nil && updated.Migration.IndexBuild == nil {
		return err
	}
	writer, err := mapcopy.NewWriter(maprestore.NewCopy(m.cluster.View.GetState(), updated))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return writer.WriteCopy(ctx, m.admins[0], m.shards[0])
}

// ProposeSchema is the last call in the transaction. If it succeeds the caller may commit, and otherwise must roll back.
func (m *Migration) ProposeSchema(ctx context.Context, client Client) error {
	err := m.runStep(ctx, client, func() error { return m.synchronizeState(client, true) })
	if err == nil && m.shardMap.Move != nil {
		err = m.keepCatalogVersions(client)
	}
	if err != nil || len(m.states) == 1 {
		return err
	}
	failpoint.Reach("migration-synchronized")
	if err := m.updateRecord(ctx, func(record *shardmap.Migration) { record.Proposal = m.getState().schema }); err != nil {
		return err
	}
	failpoint.Reach("migration-proposed")
	return nil
}

// keepCatalogVersions keeps the DDL, which synchronize has found to change no row, from voiding a verification.
func (m *Migration) keepCatalogVersions(client Client) error {
	return client.RunOnShards(m.shards, func(ctx context.Context, conn *pgx.Conn, shardIndex int) error {
		return inspectCatalogs(ctx, conn, func() error {
			// A function can have rewritten a table since the last statement that the router recognized as DDL.
			present, _, err := m.getState().shards[shardIndex].refreshRelations(ctx, conn)
			if err != nil || present.hasRewrittenTable(m.states[0].shards[shardIndex]) {
				return err
			}
			return drift.KeepVersion(ctx, conn, m.admins[shardIndex], m.builtIndexes[shardIndex])
		})
	})
}

// Close leaves the migration to Resolver. It is idempotent.
func (m *Migration) Close(ctx context.Context) {
	if m.releaseLivenessLock != nil {
		m.releaseLivenessLock()
	}
	m.admins.close(ctx)
	m.admins = nil
}

// WaitUntilResolved returns when the caller's view has the outcome of a closed migration.
func (m *Migration) WaitUntilResolved(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := m.cluster.View.WaitUntil(ctx, func(state *shardmap.State) bool { return findMigration(state.Map, m.id) == nil })
	return err
}
