package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/replicastep"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// replacer is the instance's part in the replacement of a replica.
type replacer struct {
	logger     *slog.Logger
	self       *groupMember
	supervisor *supervisor
	// knownReplicas is Group.Replicas at the last reconciliation.
	knownReplicas []shardmap.Replica
}

// applyMembership discards what was derived from other replicas than those of group.
func (r *replacer) applyMembership(group *shardmap.Group) {
	if slices.Equal(group.Replicas, r.knownReplicas) {
		return
	}
	// synchronous_standby_names has changed. A standby rewrites it when it detaches.
	r.supervisor.server.isConfigured, r.supervisor.server.detachedVote = false, nil
	if r.knownReplicas[r.self.index] != r.self.member {
		// A learner may lack commits that its predecessor acknowledged.
		r.supervisor.server.isCaughtUp, r.supervisor.server.attachment = false, nil
	}
	r.knownReplicas = group.Replicas
}

// finishReplacement requires that the replica is ready. The next reconciliation repeats it after a failure.
func (r *replacer) finishReplacement(ctx context.Context, group *shardmap.Group) {
	if group.Replacement == nil || group.Replacement.Replica != r.self.member {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	if err := r.self.updateGroup(ctx, failover.FinishReplacement(group.Term, r.self.member)); err != nil {
		r.logger.Debug("cannot finish the replacement", "error", err)
	}
}

// fencePredecessors returns nil once no earlier replica with this index can acknowledge a commit of primary.
// Such a replica may still run, on a host that cannot reach the controllers.
func (r *replacer) fencePredecessors(ctx context.Context, group *shardmap.Group, primary *pgx.Conn) error {
	if r.self.member.Generation == 0 || r.self.isLearner(group) {
		return nil
	}
	var isListed bool
	err := primary.QueryRow(ctx, `SELECT $1 = ANY (regexp_split_to_array(current_setting('synchronous_standby_names'), '[(), ]+'))`,
		r.self.formatOwnApplicationName()).Scan(&isListed)
	if err != nil {
		return err
	}
	if !isListed {
		return errors.New("the primary's agent has not yet added this replica to synchronous_standby_names")
	}
	var names, applicationNames []string
	for generation := range r.self.member.Generation {
		names = append(names, formatStandbyName(r.self.shard, r.self.index, generation))
		applicationNames = append(applicationNames, names[generation], formatApplicationName(names[generation]))
	}
	// A sender that started before the reload may not have processed it.
	_, err = primary.Exec(ctx, "SELECT pg_terminate_backend(pid, 1000) FROM pg_stat_replication WHERE application_name = ANY ($1)",
		applicationNames)
	if err != nil {
		return fmt.Errorf("disconnect the replaced replica: %w", err)
	}
	return dropSlotsInUse(ctx, primary, names)
}

// dropSlotsInUse drops the slots of standbys that keep reconnecting. It polls, because
// the wait of pg_terminate_backend has the same 100 ms interval as their attempts.
func dropSlotsInUse(ctx context.Context, primary *pgx.Conn, names []string) error {
	ctx, cancel := context.WithTimeout(ctx, replicastep.StallTimeout)
	defer cancel()
	for {
		tag, err := primary.Exec(ctx, `SELECT CASE WHEN active THEN pg_terminate_backend(active_pid)::text
			ELSE pg_drop_replication_slot(slot_name)::text END FROM pg_replication_slots WHERE slot_name = ANY ($1)`, names)
		if err != nil {
			return fmt.Errorf("drop the slot of the replaced replica: %w", err)
		}
		if tag.RowsAffected() == 0 {
			return nil
		}
		if err := timeutil.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}
