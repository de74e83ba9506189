package migration

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// A migration locks tables on every shard, so it must not outlive its router. The router holds the liveness
// lock on the first shard, in a session that the server ends when the heartbeats stop. Resolver
// then terminates the migration's other sessions. That only bounds the wait: no outcome depends on it.

const (
	heartbeatInterval = 500 * time.Millisecond
	// livenessTimeout is how long a paused or partitioned router keeps its locks.
	livenessTimeout = 5 * time.Second
	// holdRetryInterval spaces the attempts of HoldMigrations, each of which opens a connection.
	holdRetryInterval = 100 * time.Millisecond
	// terminationTimeout bounds the attempt to reach a shard with the sessions of a migration that cannot commit.
	terminationTimeout = 2 * time.Second

	// The liveness lock is object -3 of the fence's lock class.
	takeLivenessLock = "SELECT pg_try_advisory_lock(1380339267, -3), set_config('idle_session_timeout', $1, false)"
	testLivenessLock = "SELECT NOT pg_try_advisory_xact_lock_shared(1380339267, -3)"
	// markerLockClass is the class of the shared advisory lock that marks the client's sessions. Its object is the migration's ID.
	markerLockClass = 1380339277
)

var errLivenessLockHeld = errors.New("another migration is beginning, or a move is being planned")

// HoldMigrations waits for the running migration, and keeps others from beginning until release is called. ctx bounds only the call.
// The hold is lost with the first shard's primary, so only progress may depend on it.
func (c *Cluster) HoldMigrations(ctx context.Context, firstShard string, loadState func(context.Context) (*shardmap.State, error),
) (release func(), err error) {
	for {
		if release, err = c.holdLivenessLock(ctx, firstShard); err == nil {
			state, err := loadState(ctx)
			if err == nil && state.Map.Migration == nil {
				return release, nil
			}
			release() // Resolver ends that migration only while the lock is free.
		} else if !errors.Is(err, errLivenessLockHeld) {
			return nil, err
		}
		if err := timeutil.Sleep(ctx, holdRetryInterval); err != nil {
			return nil, err
		}
	}
}

// holdLivenessLock takes the lock on shard, and keeps it until release is called. ctx bounds only the call.
func (c *Cluster) holdLivenessLock(ctx context.Context, shard string) (release func(), err error) {
	conns, err := c.connectToPrimaries(ctx, []string{shard})
	var isLocked bool
	if err == nil {
		err = conns[0].QueryRow(ctx, takeLivenessLock, fmt.Sprint(livenessTimeout.Milliseconds())).Scan(&isLocked, nil)
	}
	if err == nil && !isLocked {
		err = errLivenessLockHeld
	}
	if err != nil {
		conns.close(ctx)
		return nil, err
	}
	heldCtx, release := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer conns.close(context.WithoutCancel(ctx))
		for timeutil.Sleep(heldCtx, heartbeatInterval) == nil {
			if conns[0].Ping(heldCtx) != nil {
				return
			}
		}
	}()
	return release, nil
}

// formatMarker returns the statement that marks a session of the client. function is an advisory lock function.
func (m *Migration) formatMarker(function string) string {
	return fmt.Sprintf("SELECT pg_catalog.%s(%d, %d);", function, markerLockClass, m.id)
}

// waitUntilRouterLeaves also returns if the first shard does not answer.
func (r *Resolver) waitUntilRouterLeaves(ctx context.Context, shardMap *shardmap.Map) error {
	_ = r.runOnShards(ctx, shardMap.ListShards()[:1], func(ctx context.Context, conn *pgx.Conn, _ int) error {
		var isLocked bool
		if err := conn.QueryRow(ctx, testLivenessLock).Scan(&isLocked); err != nil || !isLocked {
			return err
		}
		return errPending
	})
	return context.Cause(ctx)
}

// terminateSessions returns errPending until the shard has no session of migration id. It spares one that has passed postgres.CommitGuard.
func terminateSessions(ctx context.Context, conn *pgx.Conn, id int64) error {
	var sessionCount int
	err := conn.QueryRow(ctx, `SELECT count(CASE WHEN pg_try_advisory_xact_lock(`+postgres.CommitLockClass+
		`, pid) THEN pg_terminate_backend(pid) ELSE false END) FROM pg_locks
		WHERE pid IS NOT NULL AND locktype = 'advisory' AND (classid, objid, objsubid) = ($1, $2, 2)
			AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`,
		markerLockClass, id).Scan(&sessionCount)
	if err == nil && sessionCount > 0 {
		return errPending
	}
	return err
}

// terminateReachableSessions does not fail, so that a shard that is down holds back neither the others nor a move.
func (r *Resolver) terminateReachableSessions(ctx context.Context, shardMap *shardmap.Map) {
	ctx, cancel := context.WithTimeout(ctx, terminationTimeout)
	defer cancel()
	fanout.RunOnAll(shardMap.ListShards(), func(shard string) {
		_ = r.runOnShards(ctx, []string{shard}, func(ctx context.Context, conn *pgx.Conn, _ int) error {
			return terminateSessions(ctx, conn, shardMap.Migration.ID)
		})
	})
}
