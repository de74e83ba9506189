package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/config"
	"github.com/pgrekey/pgrekey/internal/etcdstore"
	"github.com/pgrekey/pgrekey/internal/postgres"
	"github.com/pgrekey/pgrekey/internal/router"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

func newRouterCommand() *cobra.Command {
	var address string
	command := newRoleCommand("router", "Run a router, which applications connect to", func(ctx context.Context, node *config.Node, logger *slog.Logger) error {
		if address == "" {
			entry, err := node.FindRouter()
			if err != nil {
				return err
			}
			address = entry.FormatAddress()
		}
		return runRouter(ctx, node, address, logger)
	})
	command.Flags().StringVar(&address, "listen", "", "host:port to listen on (default: that of the router --name in the configuration file)")
	return command
}

func runRouter(ctx context.Context, node *config.Node, address string, logger *slog.Logger) error {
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
	view, err := store.Watch(ctx)
	if err != nil {
		return err
	}
	if _, err := view.WaitUntil(ctx, func(state *shardmap.State) bool { return state.Map != nil }); err != nil {
		return err
	}
	logger.Info("router is ready", "address", address)
	return router.Run(ctx, router.Options{Listener: listener, View: view, Credentials: node.Credentials, Connector: connector, Logger: logger})
}
