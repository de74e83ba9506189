// Package agent runs the agent of one host: its PostgreSQL instances, and the data path of the primaries among them.
package agent

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/pgrekey/pgrekey/internal/base/monitoring"
	"github.com/pgrekey/pgrekey/internal/base/pgsoftware"
	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
	"github.com/pgrekey/pgrekey/internal/host/replica"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/twophase"
)

// agent has what the agent's services share. node.Name is the name of the host.
type agent struct {
	node         *config.Node
	logger       *slog.Logger
	store        *etcdstore.Store
	view         *shardmap.View
	installation *postgres.Installation
	connector    *postgres.Connector
	dialer       *rpc.Dialer
	monitoring   *monitoring.Endpoint
}

// Run runs the agent of the host that node names until ctx ends. The instances keep running afterwards.
func Run(ctx context.Context, node *config.Node, logger *slog.Logger, endpoint *monitoring.Endpoint) error {
	host, err := node.FindHost()
	if err != nil {
		return err
	}
	// The port also keeps a second agent of the same name away from the instances.
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", (*shardmap.Host)(&host).FormatAgentAddress())
	if err != nil {
		return fmt.Errorf("%w; check the address and agent_port of %s, and that its agent is not already running", err, node.Name)
	}
	defer listener.Close()
	a := &agent{node: node, logger: logger, dialer: rpc.NewDialer(node.Credentials), monitoring: endpoint}
	defer a.dialer.Close()
	if a.installation, err = replica.SelectInstallation(ctx, node); err != nil {
		return err
	}
	if a.connector, err = postgres.NewConnector(node.Credentials); err != nil {
		return err
	}
	if a.store, err = etcdstore.Open(node, logger); err != nil {
		return err
	}
	defer a.store.Close()
	if err := a.store.PutHost(ctx, host); err != nil {
		return err
	}

	group, ctx := errgroup.WithContext(ctx)
	if a.view, err = a.store.Watch(ctx); err != nil {
		return err
	}
	server := rpc.NewServer(node.Credentials)
	a.startServices(ctx, group, server)
	context.AfterFunc(ctx, server.Stop)
	group.Go(func() error { return server.Serve(listener) })
	logger.Info("agent is ready")
	return group.Wait()
}

// startServices registers the gRPC services on server, and starts their tasks in group.
func (a *agent) startServices(ctx context.Context, group *errgroup.Group, server *grpc.Server) {
	a.startReplicaManager(ctx, group, server)
	a.startMover(ctx, group, server)
	group.Go(func() error {
		shards := twophase.PostgresShards{View: a.view, Connector: a.connector}
		(&twophase.Resolver{Host: a.node.Name, View: a.view, Shards: shards, Logger: a.logger}).Run(ctx)
		return nil
	})
	group.Go(func() error {
		a.runKeyPruning(ctx)
		return nil
	})
}

func (a *agent) startReplicaManager(ctx context.Context, group *errgroup.Group, server *grpc.Server) {
	manager := replica.NewManager(replica.Options{
		Node: a.node, Store: a.store, View: a.view, Installation: a.installation, Connector: a.connector, Logger: a.logger,
	})
	group.Go(func() error { return manager.Run(ctx) })
	a.registerMonitoring(manager.BuildReports)
	clusterstatus.RegisterInventory(server, manager.BuildInventory)
	clusterstatus.RegisterSoftware(server, func() pgsoftware.Software { return a.installation.DescribeSoftware(ctx, a.node.Postgres.Settings) })
	clusterstatus.RegisterAgent(server, func() clusterstatus.NodeReport {
		return clusterstatus.NodeReport{
			Name: a.node.Name, PID: os.Getpid(), Topology: clusterstatus.ExtractTopology(a.view.GetState()), Replicas: manager.BuildReports(),
		}
	})
}
