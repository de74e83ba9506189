package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/config"
	"github.com/pgrekey/pgrekey/internal/etcdstore"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/router"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

func newRouterCommand() *cobra.Command {
	var address string
	var options router.Options
	command := newRoleCommand("router", "Run a router, which applications connect to", func(ctx context.Context, node *config.Node, logger *slog.Logger) error {
		if address == "" {
			entry, err := node.FindRouter()
			if err != nil {
				return err
			}
			address = entry.FormatAddress()
		}
		return runRouter(ctx, node, address, options, logger)
	})
	command.Flags().StringVar(&address, "listen", "", "host:port to listen on (default: that of the router --name in the configuration file)")
	command.Flags().DurationVar(&options.DrainTimeout, "drain-timeout", 10*time.Second, "time that open sessions get to finish after SIGTERM or SIGINT")
	return command
}

func runRouter(ctx context.Context, node *config.Node, address string, options router.Options, logger *slog.Logger) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return fmt.Errorf("%w; free the port, or change the router's address", err)
	}
	defer listener.Close()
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
	if _, err := view.WaitUntil(ctx, func(state *shardmap.State) bool { return state.Map != nil }); err != nil {
		return err
	}
	logger.Info("router is ready", "address", address)
	detachWatch()
	options.Listener, options.View, options.Credentials, options.Connector, options.Logger = listener, view, node.Credentials, connector, logger
	options.Store = store
	return router.Run(ctx, options)
}
