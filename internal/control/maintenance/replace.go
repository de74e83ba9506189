package maintenance

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/pgrekey/pgrekey/internal/base/fanout"
	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/model/failover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

var errSingleReplica = errors.New("it has no standby, because the cluster was created with --replicas 1")

// ReplaceHost rebuilds the replicas of host, which may be down, and removes it from the cluster.
// They go to successorHost or, if that is empty, to the least loaded hosts that keep each shard's failure domains distinct.
func (o *Operator) ReplaceHost(ctx context.Context, host, successorHost string) error {
	if err := o.checkHost(host); err != nil {
		return err
	}
	candidateHosts, err := o.listCandidateHosts(ctx, host, successorHost)
	if err != nil {
		return err
	}
	shards := o.listShards(func(group *shardmap.Group) bool {
		return group.FindReplicaIndex(host) >= 0 || group.Replacement != nil && slices.Contains(group.Replacement.ObsoleteHosts, host)
	})
	state := o.View.GetState()
	software, compatibleHosts := o.fetchSoftware(ctx, state), map[string][]string{}
	for _, shard := range shards { // A refusal changes nothing.
		if compatibleHosts[shard], err = listSuccessorHosts(state, software, shard, host, candidateHosts); err != nil {
			return fmt.Errorf("shard %s: %w", shard, err)
		}
	}
	if err := runOnShards(shards, func(shard string) error { return o.checkReplacedConsumers(ctx, state.Groups[shard], host) }); err != nil {
		return err
	}
	// The disk level of a host that is down would pause the move forever.
	if err := o.clearDiskLevel(ctx, host); err != nil {
		return err
	}
	standbys := o.planStandbys(func(primary shardmap.Replica) bool { return primary.Host == host })
	if err := runOnShards(shards, func(shard string) error {
		return o.replaceReplica(ctx, shard, host, compatibleHosts[shard], standbys)
	}); err != nil {
		return err
	}
	// An agent that is running has reported its level again.
	if err := errors.Join(o.clearDiskLevel(ctx, host), o.Store.DeleteHost(ctx, host)); err != nil {
		return err
	}
	o.reportProgress("Removed host %s. Stop its agent, and delete it from the configuration file.", host)
	return nil
}

// listSuccessorHosts returns those of candidateHosts that can run shard, or why none can replace its replica on host.
func listSuccessorHosts(state *shardmap.State, software hostSoftware, shard, host string, candidateHosts []string) ([]string, error) {
	group, err := state.FindGroup(shard)
	if err != nil || group.FindReplicaIndex(host) < 0 {
		return candidateHosts, err
	}
	if len(group.Replicas) == 1 && group.HasPrimary() {
		return nil, errSingleReplica
	}
	compatibleHosts, exclusions := software.selectCompatibleHosts(group, candidateHosts)
	if len(compatibleHosts) == 0 && exclusions != nil {
		return nil, exclusions
	}
	if _, err = state.PlanSuccessor(group, group.FindReplicaIndex(host), compatibleHosts); err != nil {
		return nil, errors.Join(exclusions, err)
	}
	return compatibleHosts, nil
}

// listCandidateHosts returns the hosts whose agents answer.
func (o *Operator) listCandidateHosts(ctx context.Context, host, successorHost string) ([]string, error) {
	if successorHost == host {
		return nil, fmt.Errorf("host %s cannot replace itself; to rebuild it in place, start its agent with an empty data directory", host)
	} else if successorHost != "" {
		if _, err := o.fetchReport(ctx, successorHost); err != nil {
			return nil, fmt.Errorf("%w; add the successor to the configuration file and start its agent", err)
		}
		return []string{successorHost}, nil
	}
	reports := fanout.CollectResults(slices.Collect(maps.Keys(o.View.GetState().Hosts)), func(name string) (*clusterstatus.NodeReport, error) {
		return o.fetchReport(ctx, name)
	})
	delete(reports, host)
	return slices.Sorted(maps.Keys(reports)), nil
}

func (o *Operator) clearDiskLevel(ctx context.Context, host string) error {
	if shardMap := o.View.GetState().Map; shardMap == nil || shardMap.Move == nil || shardMap.Move.DiskLevels[host] == shardmap.DiskNormal {
		return nil
	}
	_, err := o.Store.UpdateMap(ctx, func(shardMap *shardmap.Map) error {
		if shardMap.Move != nil {
			shardMap.Move.SetDiskLevel(host, shardmap.DiskNormal)
		}
		return nil
	})
	return err
}

// replaceReplica returns when the shard no longer needs the data on host.
func (o *Operator) replaceReplica(ctx context.Context, shard, host string, candidateHosts []string, standbys standbyPlan) error {
	for {
		// The primary of a host that is down is about to be replaced by an election.
		group, err := o.waitForGroup(ctx, shard, 0, func(ctx context.Context, group *shardmap.Group) error {
			return o.checkReplacementStep(ctx, group, host, candidateHosts)
		})
		switch {
		case err != nil:
			return err
		case group.FindReplicaIndex(host) < 0:
			o.reportProgress("%s: replaced the replica on %s", shard, host)
			return nil
		case group.HasPrimary() && group.GetPrimary().Host == host:
			err = o.switchToStandby(ctx, group, standbys)
		default:
			err = o.beginReplacement(ctx, group, host, candidateHosts)
		}
		if err != nil && !errors.Is(err, failover.ErrObsolete) {
			return err
		}
	}
}

// checkReplacementStep returns nil if the replacement has finished or needs a step of the Operator, and else what it waits for.
func (o *Operator) checkReplacementStep(ctx context.Context, group *shardmap.Group, host string, candidateHosts []string) error {
	replacement := group.Replacement
	switch {
	case group.Election != nil:
		return errNoPrimary
	case group.HasPrimary() && group.GetPrimary().Host == host:
		if _, err := o.fetchReport(ctx, host); err != nil {
			return fmt.Errorf("its primary is on the host; start the host's agent or stop its PostgreSQL: %w", err)
		}
	case replacement == nil:
		// A host that is down has no report, and its replacement must not wait.
		if report, err := o.fetchReport(ctx, host); err == nil && report.Replicas[group.Name].HasUnarchivedWAL {
			return fmt.Errorf("host %s has WAL that the archive lacks; repair the archive, or stop the host's agent to give that WAL up", host)
		}
	case slices.Contains(replacement.ObsoleteHosts, host),
		group.FindReplicaIndex(host) == replacement.Index && replacement.Replica.Host != host &&
			slices.Contains(candidateHosts, replacement.Replica.Host):
		if report, err := o.fetchReport(ctx, replacement.Replica.Host); err != nil {
			return err
		} else if failure := report.Replicas[group.Name].Error; failure != "" {
			return fmt.Errorf("host %s cannot build its replica: %s", replacement.Replica.Host, failure)
		}
		if _, isLearner := group.GetLearner(); isLearner && replacement.HasCaughtUp {
			return fmt.Errorf("the agent of host %s must run, and host %s must receive its primary's WAL without a lag",
				group.GetPrimary().Host, replacement.Replica.Host)
		}
		return fmt.Errorf("host %s is copying the primary", replacement.Replica.Host)
	}
	return nil
}

func (o *Operator) beginReplacement(ctx context.Context, group *shardmap.Group, host string, candidateHosts []string) error {
	o.placementMutex.Lock()
	defer o.placementMutex.Unlock()
	state, err := o.Store.LoadState(ctx)
	if err != nil {
		return err
	}
	replicaIndex := group.FindReplicaIndex(host)
	successor, err := state.PlanSuccessor(group, replicaIndex, candidateHosts)
	if err != nil {
		return err
	}
	if _, err := o.Store.UpdateGroup(ctx, group.Name, failover.BeginReplacement(group.Term, replicaIndex, successor)); err != nil {
		return err
	}
	o.reportProgress("%s: building a replica on %s", group.Name, successor.Host)
	return nil
}
