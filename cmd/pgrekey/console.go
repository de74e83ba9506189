package main

import (
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/cli/console"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
)

func newConsoleCommand() *cobra.Command {
	command := &cobra.Command{Use: "console", Short: "Serve a read-only web console on loopback and print its URL", Args: cobra.NoArgs}
	cluster := addClientFlags(command)
	port := command.Flags().Uint16("port", 0, "port on 127.0.0.1 (default: a free one)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		client, err := cluster.createAPIClient()
		if err != nil {
			return err
		}
		if _, err := client.GetStatus(command.Context()); err != nil {
			return err
		}
		listener, err := new(net.ListenConfig).Listen(command.Context(), "tcp", fmt.Sprint("127.0.0.1:", *port))
		if err != nil {
			return fmt.Errorf("%w; pass another --port", err)
		}
		handler, path := console.NewHandler(client.GetOverview)
		command.PrintErrln("Open this URL, which works until Ctrl-C. Keep it private.")
		fmt.Fprintf(command.OutOrStdout(), "http://%s%s\n", listener.Addr(), path)
		return rpc.ServeHTTP(command.Context(), listener, handler, slog.Default())
	}
	return command
}
