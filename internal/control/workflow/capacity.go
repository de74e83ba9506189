package workflow

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
)

// checkCapacity is preflight.Plan.CheckCapacity for the replicas that the move would create.
func (w *Workflow) checkCapacity(ctx context.Context, state *shardmap.State, request preflight.Request, plan *preflight.Plan) error {
	plan.Throttle, plan.SourceHosts, plan.StandbyHosts = state.Map.Throttle, map[string]string{}, map[string]string{}
	for _, shard := range state.Map.Current.Shards {
		group := state.Groups[shard]
		plan.SourceHosts[shard] = group.GetAgentHost()
		if replicaCount := len(group.Replicas); replicaCount > 1 {
			plan.StandbyHosts[shard] = group.Replicas[(group.PrimaryIndex+1)%replicaCount].Host
		}
	}
	hosts := w.fetchCapacities(ctx, state)
	isRetention := func(name string) bool { return strings.EqualFold(name, "max_slot_wal_keep_size") }
	if !state.IsAttached(state.Map.Current) && !slices.ContainsFunc(slices.Collect(maps.Keys(w.PostgresSettings)), isRetention) {
		plan.SizeRetention(hosts)
	}
	if request.Targets != nil { // No agent reports the machines of attached servers.
		return plan.CheckCapacity(nil, hosts, request.IgnoresDiskSpace)
	}
	plan.MaxWALBytes = preflight.ParseMaxWALBytes(w.PostgresSettings)
	plan.Target.Hosts = request.Hosts
	groups, err := state.PlanGroups(plan.Target)
	if err == nil {
		plan.ReplicaLimits = plan.ComputeReplicaLimits(groups, hosts)
		groups, err = state.PlanLimitedGroups(plan.Target, plan.ReplicaLimits)
	}
	if err != nil {
		return RefusedError{err}
	}
	// Busy hosts are limited only if the others have the disk space for that.
	limited := *plan
	limited.ReplicaLimits = plan.LimitBusyHosts(groups, hosts)
	if limitedGroups, err := state.PlanLimitedGroups(plan.Target, limited.ReplicaLimits); err == nil &&
		limited.CheckCapacity(limitedGroups, hosts, false) == nil {
		*plan = limited
		return nil
	}
	return plan.CheckCapacity(groups, hosts, request.IgnoresDiskSpace)
}

// fetchCapacities omits each host whose agent does not answer.
func (w *Workflow) fetchCapacities(ctx context.Context, state *shardmap.State) map[string]preflight.HostCapacity {
	return callAgents(ctx, w, state, slices.Collect(maps.Keys(state.Hosts)),
		func(ctx context.Context, _ string, agent moverpb.MoverClient) (preflight.HostCapacity, error) {
			report, err := agent.GetCapacity(ctx, &moverpb.GetCapacityRequest{})
			return preflight.HostCapacity{
				MachineID: report.GetMachineId(), DiskID: report.GetDiskId(), CoreCount: int(report.GetCoreCount()),
				DiskBytes: report.GetDiskBytes(), FreeDiskBytes: report.GetFreeDiskBytes(),
				BusyCoreCount: report.GetBusyCoreCount(),
			}, err
		})
}
