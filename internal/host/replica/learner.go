package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// learnerStepTimeout limits each wait of promoteLearner, during which the agent would not notice the primary's crash.
	learnerStepTimeout = 500 * time.Millisecond
	// excludedNameSuffix makes an entry of synchronous_standby_names that no standby has. The list cannot be empty.
	excludedNameSuffix = "_excluded"

	// hasFlushedQuery reports whether the standby named $1 has flushed the WAL up to $2.
	hasFlushedQuery = `SELECT EXISTS (SELECT FROM pg_stat_replication WHERE application_name = $1 AND flush_lsn - '0/0' >= $2::bigint)`
	// isExcludedQuery reports whether the postmaster and the walsenders have stopped counting the standby named $1.
	isExcludedQuery = `SELECT strpos(current_setting('synchronous_standby_names'), $1 || '` + excludedNameSuffix + `') > 0
		AND NOT EXISTS (SELECT FROM pg_stat_replication WHERE application_name = $1 AND sync_priority > 0)`
)

// promoteLearner runs on the primary. It gives a learner that has caught up the vote of the replica that it replaces.
// That replica stops acknowledging first, because no election would see a commit that only it has.
func (r *replacer) promoteLearner(ctx context.Context, group *shardmap.Group) error {
	learner, isPromotable := failover.FindPromotableLearner(group)
	if !isPromotable || !group.Replacement.HasCaughtUp {
		return nil
	}
	// These checks keep the exclusion short. With two replicas, no commit is acknowledged during it.
	if err := r.checkLearner(ctx, group); err != nil {
		return err
	}
	index, server := group.Replacement.Index, &r.supervisor.server
	server.excludedName = formatApplicationName(formatStandbyName(r.self.shard, index, group.Replicas[index].Generation))
	err := r.excludeStandby(ctx, group)
	if err == nil {
		err = r.self.updateGroup(ctx, failover.PromoteLearner(group.Term, learner))
		// The exclusion stays unless the step is known not to have been applied.
		state, loadErr := r.self.manager.Store.LoadState(ctx)
		if loadErr != nil || state.Groups[r.self.shard] == nil || state.Groups[r.self.shard].Replicas[index] == learner {
			return errors.Join(err, loadErr)
		}
	}
	server.excludedName = ""
	return errors.Join(err, r.supervisor.reloadConfiguration(group, ""))
}

// checkLearner returns nil if the controllers answer, group is current, and the learner receives WAL promptly.
func (r *replacer) checkLearner(ctx context.Context, group *shardmap.Group) error {
	ctx, cancel := context.WithTimeout(ctx, learnerStepTimeout)
	defer cancel()
	state, err := r.self.manager.Store.LoadState(ctx)
	if err != nil {
		return err
	}
	if current := state.Groups[r.self.shard]; current == nil || !slices.Equal(current.Replicas, group.Replicas) {
		return failover.ErrObsolete
	}
	return r.waitForLearner(ctx, group)
}

// excludeStandby returns nil once server.excludedName acknowledges no commit, and the learner has all that it did.
func (r *replacer) excludeStandby(ctx context.Context, group *shardmap.Group) error {
	ctx, cancel := context.WithTimeout(ctx, learnerStepTimeout)
	defer cancel()
	conn, err := r.supervisor.getConnection(ctx)
	if err := errors.Join(err, r.supervisor.reloadConfiguration(group, "")); err != nil {
		return err
	}
	if err := waitUntilTrue(ctx, conn, isExcludedQuery, r.supervisor.server.excludedName); err != nil {
		return fmt.Errorf("remove the replaced replica from synchronous_standby_names: %w", err)
	}
	return r.waitForLearner(ctx, group)
}

// waitForLearner returns nil when the learner has flushed all WAL that the primary had flushed at the call.
func (r *replacer) waitForLearner(ctx context.Context, group *shardmap.Group) error {
	conn, err := r.supervisor.getConnection(ctx)
	if err != nil {
		return err
	}
	flushedLSN, err := readPrimaryLSN(ctx, conn, group.TimelineStart.Timeline)
	if err != nil {
		return err
	}
	name := formatStandbyName(r.self.shard, group.Replacement.Index, group.Replacement.Replica.Generation)
	if err := waitUntilTrue(ctx, conn, hasFlushedQuery, formatApplicationName(name), flushedLSN); err != nil {
		return fmt.Errorf("wait for the new replica to flush the primary's WAL: %w", err)
	}
	return nil
}

// waitUntilTrue repeats query, which returns one boolean.
func waitUntilTrue(ctx context.Context, conn *pgx.Conn, query string, arguments ...any) error {
	for {
		var isTrue bool
		if err := conn.QueryRow(ctx, query, arguments...).Scan(&isTrue); err != nil || isTrue {
			return err
		}
		if err := timeutil.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}
