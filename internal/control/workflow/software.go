package workflow

import (
	"context"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/base/pgsoftware"
	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
	"github.com/pgrekey/pgrekey/internal/shard/shardconn"
)

// readSoftware returns the software of the primaries of shards, by shard.
func (w *Workflow) readSoftware(ctx context.Context, state *shardmap.State, shards []string) (map[string]pgsoftware.Software, error) {
	var mutex sync.Mutex
	softwareOfShard := map[string]pgsoftware.Software{}
	return softwareOfShard, shardconn.NewFixedPrimaries(w.Connector, state, state.Settings.Database).RunOnAllShards(ctx, shards,
		func(ctx context.Context, conn *pgx.Conn, shard string) error {
			software, err := postgres.ReadSoftware(ctx, conn)
			mutex.Lock()
			defer mutex.Unlock()
			softwareOfShard[shard] = software
			return err
		})
}

// checkSourceSoftware returns what the new shards need. It must precede any dump of the schema.
func (w *Workflow) checkSourceSoftware(ctx context.Context, state *shardmap.State, request preflight.Request) (pgsoftware.Software, error) {
	sources, err := w.readSoftware(ctx, state, state.Map.Current.Shards)
	if err != nil {
		return pgsoftware.Software{}, err
	}
	return preflight.DeriveRequiredSoftware(sources, request.OmittedLibraries, w.Installation.MajorVersion)
}

// checkTargetSoftware follows the choice of the new shards' servers or hosts.
func (w *Workflow) checkTargetSoftware(ctx context.Context, state *shardmap.State, plan *preflight.Plan, required pgsoftware.Software) error {
	if plan.AttachedGroups != nil {
		targetState := &shardmap.State{Groups: map[string]*shardmap.Group{}, Settings: state.Settings}
		for _, group := range plan.AttachedGroups {
			targetState.Groups[group.Name] = group
		}
		targets, err := w.readSoftware(ctx, targetState, plan.Target.Shards)
		if err != nil {
			return err
		}
		return plan.CheckAttachedSoftware(required, targets)
	}
	groups, err := state.PlanLimitedGroups(plan.Target, plan.ReplicaLimits)
	if err != nil {
		return err
	}
	var hosts []string
	for _, group := range groups {
		for _, replica := range group.Replicas {
			hosts = append(hosts, replica.Host)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	slices.Sort(hosts)
	return plan.CheckHostSoftware(required, fanout.CollectResults(slices.Compact(hosts), func(host string) (pgsoftware.Software, error) {
		connection, err := w.Shuffle.Dialer.GetConnection(state.Hosts[host].FormatAgentAddress())
		if err != nil {
			return pgsoftware.Software{}, err
		}
		return clusterstatus.FetchSoftware(ctx, connection)
	}))
}
