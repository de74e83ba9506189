package experiment

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore"
	"github.com/pgrekey/pgrekey/internal/demo/checker"
	"github.com/pgrekey/pgrekey/internal/demo/history"
	"github.com/pgrekey/pgrekey/internal/demo/measure"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// replicaAttemptTimeout ends the wait on a primary that may have been replaced.
const replicaAttemptTimeout = time.Minute

// Cluster is a running, seeded cluster with the machines that send its load.
// LocalCluster implements it on this machine, also in a fault sandbox, and package deployment on several.
type Cluster interface {
	GetConnection() *Connection
	// SetLoad replaces the running generators, and keeps their history.
	SetLoad(ctx context.Context, loads []Load) error
	ReadSample(ctx context.Context) measure.Sample
	// CheckHistory checks the history since the seeding against the primaries at dsns. The load must have stopped.
	CheckHistory(ctx context.Context, dsns []string, limits Limits) (*checker.Report, error)
}

// Limits has the fields of checker.Options that judge the outcome and the latency of requests.
type Limits struct {
	StartTime      history.Time
	WriteWaitLimit time.Duration
	AllowErrors    bool
}

// BuildOptions returns options that have only the limits.
func (l Limits) BuildOptions() checker.Options {
	return checker.Options{StartTime: l.StartTime, WriteWaitLimit: l.WriteWaitLimit, AllowErrors: l.AllowErrors}
}

// Connection runs commands on a cluster and follows its state.
type Connection struct {
	Testbed *tempcluster.Testbed
	Node    *config.Node
	Store   *etcdstore.Store
	View    *shardmap.View
	// RouterAddresses has the host:port of each router, as the load machines reach it. It defaults to those of Node.
	RouterAddresses []string
}

// OpenConnection connects to the controllers of testbed, until ctx ends.
func OpenConnection(ctx context.Context, testbed *tempcluster.Testbed) (*Connection, error) {
	node, err := config.LoadNode(testbed.GetConfigPath(), "")
	if err != nil {
		return nil, err
	}
	store, err := etcdstore.Open(node, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, store.Close)
	c := &Connection{Testbed: testbed, Node: node, Store: store}
	for _, router := range node.Routers {
		c.RouterAddresses = append(c.RouterAddresses, router.FormatAddress())
	}
	c.View, err = store.Watch(ctx)
	return c, err
}

// GetConnection implements a part of Cluster.
func (c *Connection) GetConnection() *Connection { return c }

// ListRouterDSNs is indexed like RouterAddresses.
func (c *Connection) ListRouterDSNs() (dsns []string) {
	for _, address := range c.RouterAddresses {
		dsns = append(dsns, clusterstatus.FormatRouterDSN(c.Node.Credentials, nil, address, c.View.GetState().Map.Database))
	}
	return dsns
}

// WaitForReplicas waits until every standby of layout has replayed the present WAL of its primary.
func (c *Connection) WaitForReplicas(ctx context.Context, layout string) error {
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, replicaAttemptTimeout)
		dsns, err := c.Testbed.ListPrimaryDSNs(attemptCtx, layout)
		if err == nil {
			err = WaitForStandbys(attemptCtx, dsns, c.View.GetState().Settings.ReplicaCount-1)
		}
		if cancel(); err == nil {
			return nil
		}
		if sleepErr := timeutil.Sleep(ctx, time.Second); sleepErr != nil {
			return fmt.Errorf("wait for the replicas of the %s layout: %w", layout, errors.Join(err, sleepErr))
		}
	}
}

// FinishSeeding returns when every replica has the seeded rows and has taken a checkpoint.
func (c *Connection) FinishSeeding(ctx context.Context) error {
	if err := c.WaitForReplicas(ctx, tempcluster.LayoutCurrent); err != nil {
		return err
	}
	return checkpointReplicas(ctx, c.Testbed.Cluster)
}

// UndoMove aborts the running move, if any, deletes every shard that does not serve, and restores the default throttle.
func UndoMove(ctx context.Context, c *Connection) error {
	state, err := c.Store.LoadState(ctx)
	if err == nil && state.Map.Move != nil {
		_, err = c.Testbed.RunCommand(ctx, "reshard", "abort")
	}
	if err == nil {
		_, err = c.Testbed.RunCommand(ctx, "reshard", "cleanup", "--yes")
	}
	if err == nil {
		_, err = c.Testbed.RunCommand(ctx, "reshard", "throttle", "--reset")
	}
	return err
}

// describeMachines returns what each host serves, by name.
func (c *Connection) describeMachines() map[string]string {
	state, descriptions := c.View.GetState(), map[string]string{}
	for shardIndex, shard := range state.Map.Current.Shards {
		for index, host := range c.ListHostNames(state.Groups[shard]) {
			role := "standby"
			if index == state.Groups[shard].PrimaryIndex {
				role = "primary"
			}
			if descriptions[host] == "" {
				descriptions[host] = fmt.Sprintf("%s %d", role, shardIndex)
			} else {
				descriptions[host] = "old shards"
			}
		}
	}
	return descriptions
}

// ListHostNames returns the host of each server of group. It is "" for an attached server on a machine without an agent.
func (c *Connection) ListHostNames(group *shardmap.Group) (names []string) {
	if group.Attachment == nil {
		for _, replica := range group.Replicas {
			names = append(names, replica.Host)
		}
		return names
	}
	namesByAddress := map[string]string{}
	for _, host := range c.Node.Hosts {
		namesByAddress[host.Address] = host.Name
	}
	for _, address := range group.Attachment.Addresses {
		machine, _, _ := net.SplitHostPort(address) // Attaching has validated it.
		names = append(names, namesByAddress[machine])
	}
	return names
}
