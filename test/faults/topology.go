package faults

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
)

const (
	// recoveryTimeout is how long a cluster without a fault may take to become healthy.
	recoveryTimeout = 90 * time.Second
	reportTimeout   = 2 * time.Second
	healthInterval  = 100 * time.Millisecond
)

// Instance names one replica.
type Instance struct{ Shard, Host string }

func (i Instance) String() string { return i.Shard + " on " + i.Host }

// ListControllers returns the names of the controllers.
func (c *Cluster) ListControllers() []string {
	return listNames(c.Config.Controllers, func(entry config.Controller) string { return entry.Name })
}

// ListHosts returns the names of the hosts, which are also those of their agents.
func (c *Cluster) ListHosts() []string {
	return listNames(c.Config.Hosts, func(entry config.Host) string { return entry.Name })
}

// ListRouters returns the names of the routers, in the order of RouterDSNs.
func (c *Cluster) ListRouters() []string {
	return listNames(c.Config.Routers, func(entry config.Router) string { return entry.Name })
}

func listNames[Entry any](entries []Entry, getName func(Entry) string) (names []string) {
	for _, entry := range entries {
		names = append(names, getName(entry))
	}
	return names
}

// ListOtherNodes returns the names of all nodes but excludedNames.
func (c *Cluster) ListOtherNodes(excludedNames ...string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.nodes)), func(name string) bool { return slices.Contains(excludedNames, name) })
}

// ListInstances returns the replicas of shard, the primary first.
func (c *Cluster) ListInstances(shard string) (instances []Instance) {
	group := c.View.GetState().Groups[shard]
	for offset := range group.Replicas {
		instances = append(instances, Instance{Shard: shard, Host: group.Replicas[(group.PrimaryIndex+offset)%len(group.Replicas)].Host})
	}
	return instances
}

// listHealthyShards returns the sorted shards that the last successful CheckHealth found.
func (c *Cluster) listHealthyShards() (shards []string) {
	for instance := range *c.instanceDirectories.Load() {
		shards = append(shards, instance.Shard)
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

func (c *Cluster) getNodeDirectory(name string) string {
	return filepath.Join(c.Config.DataDirectory, name)
}

func (c *Cluster) getInstanceDirectory(instance Instance) string {
	return (*c.instanceDirectories.Load())[instance]
}

// SelectHost accepts the agent of host and the processes of its instances.
func (c *Cluster) SelectHost(host string) Selector {
	return SelectAny(SelectNode(host), selectDirectory(c.getNodeDirectory(host)))
}

// SelectInstance accepts all processes of instance. CheckHealth must have succeeded since its shard was created.
func (c *Cluster) SelectInstance(instance Instance) Selector {
	directory := c.getInstanceDirectory(instance)
	if directory == "" {
		return SelectAny()
	}
	return selectDirectory(directory)
}

// SelectPostmaster accepts the postmaster of instance.
func (c *Cluster) SelectPostmaster(instance Instance) Selector {
	return selectTitle(c.SelectInstance(instance), "bin/postgres")
}

// WaitUntilHealthy returns when CheckHealth succeeds, and fails after recoveryTimeout.
func (c *Cluster) WaitUntilHealthy(ctx context.Context) error {
	for deadline := time.Now().Add(recoveryTimeout); ; {
		err := c.CheckHealth(ctx)
		if err == nil {
			return nil
		}
		if timeutil.Sleep(ctx, healthInterval) != nil || time.Now().After(deadline) {
			return fmt.Errorf("the cluster has not recovered: %w", err)
		}
	}
}

// CheckHealth returns nil if no connection is stalled, every node answers, a controller leads, and every replica has caught up.
func (c *Cluster) CheckHealth(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	// Connections across a partition retransmit for as long as it lasts.
	if err := checkRetransmissions(); err != nil && c.partitionCount.Load() == 0 {
		return err
	}
	directories, err := c.checkReplicas(ctx)
	if err != nil {
		return err
	}
	leader, err := c.FindLeader(ctx)
	if err != nil {
		return err
	}
	for index, dsn := range c.RouterDSNs {
		conn, err := pgx.Connect(ctx, dsn)
		if err != nil {
			return fmt.Errorf("%s: %w", c.Config.Routers[index].Name, err)
		}
		_ = conn.Close(ctx) // The connection has served its purpose.
	}
	c.leader.Store(&leader)
	c.instanceDirectories.Store(&directories)
	return nil
}

func (c *Cluster) checkReplicas(ctx context.Context) (map[Instance]string, error) {
	state, directories := c.View.GetState(), map[Instance]string{}
	for name, host := range state.Hosts {
		connection, err := c.dialer.GetConnection(host.FormatAgentAddress())
		if err != nil {
			return nil, err
		}
		report, err := clusterstatus.FetchAgentReport(ctx, connection)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		for shard, replica := range report.Replicas {
			// An agent with an older term reports on a replica group that no longer exists.
			if group, reported := state.Groups[shard], report.Topology.Groups[shard]; replica.IsReady && group != nil &&
				reported != nil && reported.Term == group.Term {
				directories[Instance{Shard: shard, Host: name}] = replica.DataDirectory
			} else if replica.Error != "" {
				return nil, fmt.Errorf("%s on %s: %s", shard, name, replica.Error)
			}
		}
	}
	for shard, group := range c.View.GetState().Groups {
		for _, instance := range c.ListInstances(shard) {
			if directories[instance] == "" || !group.HasPrimary() || group.Term != state.Groups[shard].Term {
				return nil, fmt.Errorf("%s is not ready; its group is %+v with the election %+v", instance, *group, group.Election)
			}
		}
	}
	return directories, nil
}

// FindLeader returns the name of the leading controller. It fails unless every controller has joined the others.
func (c *Cluster) FindLeader(ctx context.Context) (string, error) {
	client := rpc.NewHTTPClient(c.Config.Credentials)
	defer client.CloseIdleConnections()
	var leaders []string
	for _, controller := range c.Config.Controllers {
		report, err := rpc.FetchJSON[clusterstatus.NodeReport](ctx, client, controller.FormatAPIAddress(), clusterstatus.ControllerReportPath)
		if err != nil {
			return "", fmt.Errorf("%s: %w", controller.Name, err)
		}
		if report.IsLeader {
			leaders = append(leaders, controller.Name)
		}
	}
	if len(leaders) != 1 {
		return "", fmt.Errorf("the leading controllers are %v; expected one", leaders)
	}
	return leaders[0], nil
}
