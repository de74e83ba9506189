// Package controller runs a controller: an etcd member, the admin API and, on the leader, failover and the workflow.
package controller

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/monitoring"
	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore"
	"github.com/pgrekey/pgrekey/internal/cluster/latency"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
	"github.com/pgrekey/pgrekey/internal/control/api"
	"github.com/pgrekey/pgrekey/internal/control/maintenance"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/adminquery"
	"github.com/pgrekey/pgrekey/internal/shard/lockprobe"
)

// controller has what the controller's services share.
type controller struct {
	node         *config.Node
	logger       *slog.Logger
	member       *etcdstore.Member
	store        *etcdstore.Store
	view         *shardmap.View
	installation *postgres.Installation
	connector    *postgres.Connector
	dialer       *rpc.Dialer
	// latencies is kept by every controller, so that it outlasts a change of the leader.
	latencies latency.History
}

// Run runs the controller that node names until ctx ends or its etcd member fails.
func Run(ctx context.Context, node *config.Node, logger *slog.Logger, endpoint *monitoring.Endpoint) (err error) {
	c := &controller{node: node, logger: logger, dialer: rpc.NewDialer(node.Credentials)}
	defer c.dialer.Close()
	// The port also keeps a second controller of the same name away from the data directory.
	listener, err := openListener(ctx, node)
	if err != nil {
		return err
	}
	defer listener.Close()
	if c.installation, err = postgres.OpenInstallation(node.Postgres.BinDirectory); err != nil {
		return err
	}
	if c.connector, err = postgres.NewConnector(node.Credentials); err != nil {
		return err
	}
	if c.member, err = etcdstore.NewMember(node, logger); err != nil {
		return err
	}
	defer c.member.Close()
	c.store = c.member.GetStore()

	var mux atomic.Pointer[http.ServeMux]
	mux.Store(c.createStartupMux())
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.serveAPI(ctx, listener, &mux) })
	group.Go(func() (err error) {
		if err := c.member.Start(ctx); err != nil {
			return err
		}
		group.Go(func() error { return c.member.Wait(ctx) })
		if c.view, err = c.store.Watch(ctx); err != nil {
			return err
		}
		mux.Store(c.createMux())
		// A router that authenticated the administrator would get a key with which it can log in to every shard.
		queries := adminquery.Runner{
			View: c.view, Connector: c.connector, LockSessions: &lockprobe.Sessions{}, HiddenUser: node.Credentials.AdministratorUser,
		}
		etcdstore.SetRouterHandler(c.member, queries.RunQuery)
		c.registerMonitoring(endpoint)
		group.Go(func() error {
			c.latencies.Run(ctx, rpc.NewHTTPClient(node.Credentials.TrustRouters()), c.store.ListRouters)
			return nil
		})
		logger.Info("controller is ready")
		monitor := &failoverMonitor{controller: c, watermarks: etcdstore.Watermarks{}}
		group.Go(func() error {
			monitor.monitorGroups(ctx)
			return nil
		})
		c.store.RunAsLeader(ctx, func(ctx context.Context) { c.runLeaderTasks(ctx, monitor) })
		return nil
	})
	return group.Wait()
}

// createMux returns the admin API.
func (c *controller) createMux() *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET "+etcdstore.MemberStatusPath, rpc.ServeJSON(c.member.GetStatus))
	mux.Handle("GET "+clusterstatus.ControllerReportPath, rpc.ServeJSON(c.buildReport))
	api.RegisterHandlers(mux, c.createWorkflow(), &c.latencies)
	return mux
}

// runLeaderTasks runs the tasks of the leading controller until ctx ends.
func (c *controller) runLeaderTasks(ctx context.Context, monitor *failoverMonitor) {
	c.logger.Info("became the leader")
	var tasks sync.WaitGroup
	tasks.Go(func() { c.createWorkflow().Run(ctx) })
	tasks.Go(func() { monitor.runAsLeader(ctx) })
	tasks.Go(func() { c.createMonitor().Run(ctx) })
	tasks.Go(func() { c.createRepairer().Run(ctx) })
	tasks.Go(func() { c.monitorHealth(ctx) })
	tasks.Go(func() {
		operator := &maintenance.Operator{Store: c.store, View: c.view, Connector: c.connector, Dialer: c.dialer}
		operator.RunFailbacks(ctx, c.node.GetFailbackDelay(), c.logger)
	})
	tasks.Wait()
	c.logger.Info("stopped leading")
}

// createStartupMux returns the admin API of a controller whose etcd member has not started yet.
func (c *controller) createStartupMux() *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET "+etcdstore.MemberStatusPath, rpc.ServeJSON(c.member.GetStatus))
	mux.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "controller "+c.node.Name+" is waiting for a majority of the controllers", http.StatusServiceUnavailable)
	})
	return mux
}

func (c *controller) buildReport() clusterstatus.NodeReport {
	return clusterstatus.NodeReport{
		Name: c.node.Name, PID: os.Getpid(), IsLeader: c.member.IsLeader(), Topology: clusterstatus.ExtractTopology(c.view.GetState()),
		Controllers: c.node.Controllers, Routers: c.node.Routers,
	}
}

func openListener(ctx context.Context, node *config.Node) (net.Listener, error) {
	entry, err := node.FindController()
	if err != nil {
		return nil, err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", entry.FormatAPIAddress())
	if err != nil {
		return nil, fmt.Errorf("%w; check the address and api_port of %s, and that it is not already running", err, node.Name)
	}
	return listener, nil
}

func (c *controller) serveAPI(ctx context.Context, listener net.Listener, mux *atomic.Pointer[http.ServeMux]) error {
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { mux.Load().ServeHTTP(writer, request) })
	if err := rpc.ServeHTTP(ctx, tls.NewListener(listener, c.node.Credentials.BuildServerTLSConfig()), handler, c.logger); err != nil {
		return fmt.Errorf("serve the admin API: %w", err)
	}
	return nil
}
