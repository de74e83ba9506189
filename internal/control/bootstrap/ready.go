package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

const (
	readyPollInterval = 25 * time.Millisecond
	// readyCheckTimeout ends the wait for a primary that has gone silent, so that its successor is tried.
	readyCheckTimeout = 5 * time.Second
	// lastStandbyTimeout is how long WaitForQuorums waits for the standbys beyond a quorum. A shard with all of them tolerates a failure.
	lastStandbyTimeout = 10 * time.Second
)

// WaitUntilReady returns when each of shards has a primary from which all its standbys stream.
func WaitUntilReady(ctx context.Context, view *shardmap.View, connector *postgres.Connector, shards []string) error {
	return waitForShards(ctx, view, connector, shards, func(group *shardmap.Group) int { return len(group.Replicas) - 1 })
}

// WaitForQuorums returns when each of shards has a primary and enough standbys to commit, and the others stream or have had lastStandbyTimeout.
func WaitForQuorums(ctx context.Context, view *shardmap.View, connector *postgres.Connector, shards []string) error {
	if err := waitForShards(ctx, view, connector, shards, countQuorumStandbys); err != nil {
		return err
	}
	standbyCtx, cancel := context.WithTimeout(ctx, lastStandbyTimeout)
	defer cancel()
	if WaitUntilReady(standbyCtx, view, connector, shards) == nil {
		return nil
	}
	// A shard can have lost its quorum meanwhile, and only an unused one can be created again.
	return waitForShards(ctx, view, connector, shards, countQuorumStandbys)
}

// countQuorumStandbys is 0 for an attached group, whose standbys its own check has counted.
func countQuorumStandbys(group *shardmap.Group) int { return len(group.Replicas) / 2 }

// standbyCounter returns the number of standbys of group that must stream.
type standbyCounter func(group *shardmap.Group) int

func waitForShards(ctx context.Context, view *shardmap.View, connector *postgres.Connector, shards []string, countStandbys standbyCounter) error {
	var group errgroup.Group
	for _, shard := range shards {
		group.Go(func() error {
			for {
				err := waitForShard(ctx, view, connector, shard, countStandbys)
				if err == nil {
					return nil
				}
				if timeutil.Sleep(ctx, readyPollInterval) != nil {
					return fmt.Errorf("shard %s is not ready (%v): %w", shard, err, context.Cause(ctx)) //nolint:errorlint // The cause is the context's.
				}
			}
		})
	}
	return group.Wait()
}

func waitForShard(ctx context.Context, view *shardmap.View, connector *postgres.Connector, shard string, countStandbys standbyCounter) error {
	state := view.GetState()
	group, err := state.FindGroup(shard)
	if err != nil {
		return err
	}
	if !group.HasPrimary() {
		return errors.New("it has no primary")
	}
	ctx, cancel := context.WithTimeout(ctx, readyCheckTimeout)
	defer cancel()
	primaries := shardconn.Primaries{View: view, Connector: connector, Database: state.Settings.Database}
	return primaries.RunOnShard(ctx, shard, func(ctx context.Context, conn *pgx.Conn, _ string) error {
		return waitForStandbys(ctx, conn, countStandbys(group))
	})
}

func waitForStandbys(ctx context.Context, conn *pgx.Conn, expectedCount int) error {
	for {
		var standbyCount int
		err := conn.QueryRow(ctx, `SELECT count(*) FROM pg_stat_get_wal_senders() WHERE sync_priority > 0 AND state = 'streaming'
			HAVING NOT pg_is_in_recovery()`).Scan(&standbyCount)
		if err != nil || standbyCount >= expectedCount {
			return err
		}
		if timeutil.Sleep(ctx, readyPollInterval) != nil {
			return fmt.Errorf("%d of its standbys stream, and %d must", standbyCount, expectedCount)
		}
	}
}
