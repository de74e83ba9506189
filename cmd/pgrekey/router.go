package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/monitoring"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/etcdstore"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
	"github.com/pgrekey/pgrekey/internal/shard/adminquery"
)

const (
	routerRole           = "router"
	minMemoryBudgetBytes = 64 << 20
)

func newRouterCommand() *cobra.Command {
	var address, adminAddress, connectionCountText, memoryBudgetText string
	var options router.Options
	var certificate certificateFlags
	command := newRoleCommand(routerRole, "Run a router, which applications connect to",
		func(ctx context.Context, node *config.Node, logger *slog.Logger, endpoint *monitoring.Endpoint) error {
			connectionCount, err := strconv.Atoi(connectionCountText)
			if err != nil || connectionCount < 2 {
				return fmt.Errorf("--shard-connections is %q; use an integer of at least 2", connectionCountText)
			}
			budgetBytes, err := parseByteCount(memoryBudgetText)
			if err != nil || budgetBytes < minMemoryBudgetBytes || budgetBytes > math.MaxInt {
				return fmt.Errorf("--memory-budget is %q; use a size of at least %s, such as 4GiB",
					memoryBudgetText, humanize.IBytes(minMemoryBudgetBytes))
			}
			options.MemoryBudgetBytes = int(budgetBytes)
			options.Monitoring, options.MaxShardConnectionCount = endpoint, connectionCount
			if address == "" {
				entry, err := node.FindRouter()
				if err != nil {
					return err
				}
				address = entry.FormatAddress()
			}
			if err := certificate.startReloading(ctx, &options, logger); err != nil {
				return err
			}
			return runRouter(ctx, node, address, adminAddress, options, logger)
		})
	command.Flags().StringVar(&address, "listen", "", "host:port to listen on (default: that of the router --name in the configuration file)")
	command.Flags().StringVar(&adminAddress,
		"admin-listen", "", "host:port at which the controllers reach this router (default: a free port of the address that reaches them)")
	command.Flags().DurationVar(&options.DrainTimeout, "drain-timeout", 10*time.Second,
		"time that open sessions get to finish after SIGTERM or SIGINT")
	command.Flags().StringVar(&connectionCountText,
		"shard-connections", cmp.Or(os.Getenv("PGREKEY_SHARD_CONNECTIONS"), strconv.Itoa(router.DefaultMaxShardConnectionCount)),
		"maximum `count` of connections for each shard and role (PGREKEY_SHARD_CONNECTIONS)")
	command.Flags().StringVar(&memoryBudgetText, "memory-budget",
		cmp.Or(os.Getenv("PGREKEY_MEMORY_BUDGET"), humanize.IBytes(router.DefaultMemoryBudgetBytes)),
		"maximum `size` of the statements, plans and results of all sessions (PGREKEY_MEMORY_BUDGET)")
	certificate.addFlags(command)
	return command
}

func runRouter(ctx context.Context, node *config.Node, address, adminAddress string, options router.Options, logger *slog.Logger) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return fmt.Errorf("%w; free the port, or change the router's address", err)
	}
	defer listener.Close()
	if options.AdminListener, err = listenForControllers(ctx, node, adminAddress); err != nil {
		return fmt.Errorf("%w; correct --admin-listen", err)
	}
	defer options.AdminListener.Close()
	connector, err := postgres.NewConnector(node.Credentials)
	if err != nil {
		return err
	}
	store, err := etcdstore.Open(node, logger)
	if err != nil {
		return err
	}
	defer store.Close()
	// Once the router serves, the view must follow cuts and failovers until the drain has ended.
	watchCtx, stopWatch := context.WithCancel(context.WithoutCancel(ctx))
	defer stopWatch()
	detachWatch := context.AfterFunc(ctx, stopWatch)
	view, err := store.Watch(watchCtx)
	if err != nil {
		return err
	}
	if view.GetState().Map.NeedsUpgrade() {
		logger.Info("waiting for the leading controller to upgrade the stored formats")
	}
	if _, err := view.WaitUntil(ctx, func(state *shardmap.State) bool { return state.Map != nil && !state.Map.NeedsUpgrade() }); err != nil {
		return err
	}
	logger.Info("router is ready", "address", address, "has_cluster_credentials", !node.Credentials.IsRouterOnly())
	detachWatch()
	options.Listener, options.View, options.Credentials, options.Connector, options.Logger =
		listener, view, node.Credentials, connector, logger
	options.Store, options.QueryController = store, newControllerQuery(store)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		return store.RunRouterRegistration(ctx, shardmap.Router{
			Name: node.Name, Address: address, AdminAddress: options.AdminListener.Addr().String(),
		})
	})
	tasks.Go(func() error { return router.Run(ctx, options) })
	return tasks.Wait()
}

func newControllerQuery(store *etcdstore.Store) adminquery.RunFunc {
	return func(ctx context.Context, request adminquery.Request) (adminquery.Result, error) {
		result, err := etcdstore.CallController[adminquery.Result](ctx, store, request)
		if _, hasAnswer := errors.AsType[etcdstore.HandlerError](err); err != nil && !hasAnswer {
			return result, fmt.Errorf("%w: %w", adminquery.ErrNoController, err)
		}
		return result, err
	}
}

// listenForControllers listens on address. An empty or unspecified host stands for the one that reaches a controller,
// and an empty address also for a free port.
func listenForControllers(ctx context.Context, node *config.Node, address string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(cmp.Or(address, ":0"))
	if err != nil {
		return nil, err
	}
	for _, controller := range node.Controllers {
		if host != "" && !net.ParseIP(host).IsUnspecified() {
			break
		}
		// Connecting a UDP socket only selects the route. It sends nothing.
		if socket, err := new(net.Dialer).DialContext(ctx, "udp", controller.FormatEtcdClientAddress()); err == nil {
			host = socket.LocalAddr().(*net.UDPAddr).IP.String()
			_ = socket.Close() // Nothing was written.
		}
	}
	return new(net.ListenConfig).Listen(ctx, "tcp", net.JoinHostPort(host, port))
}
