package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"

	"github.com/spf13/cobra"

	"github.com/pgrekey/pgrekey/internal/base/monitoring"
	"github.com/pgrekey/pgrekey/internal/base/process"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
)

// newRoleCommand returns the command of a long-running role. A signal ends it with status 0.
func newRoleCommand(role, description string, run func(context.Context, *config.Node, *slog.Logger, *monitoring.Endpoint) error,
) *cobra.Command {
	command := &cobra.Command{Use: role, Short: description, Args: cobra.NoArgs}
	loadNode, flags := addConfigFlag(command), command.Flags()
	hostname, _ := os.Hostname() // Without it, --name has no default.
	name := flags.String("name", cmp.Or(os.Getenv("PGREKEY_NAME"), hostname), "name of this node in the configuration file (PGREKEY_NAME)")
	logLevel := flags.String("log-level", cmp.Or(os.Getenv("PGREKEY_LOG_LEVEL"), "info"), "debug, info, warn or error (PGREKEY_LOG_LEVEL)")
	logFormat := flags.String("log-format", cmp.Or(os.Getenv("PGREKEY_LOG_FORMAT"), "text"), "text or json (PGREKEY_LOG_FORMAT)")
	monitoringAddress := flags.String("monitoring-listen", "",
		"host:port of /metrics, /healthz and /readyz (default: its entry in monitoring_addresses, else none)")
	command.RunE = func(command *cobra.Command, _ []string) error {
		logger, err := createLogger(command.ErrOrStderr(), *logLevel, *logFormat)
		if err != nil {
			return err
		}
		node, err := loadNode(*name)
		if err != nil {
			return err
		}
		logger = logger.With("node", node.Name)
		// No client waits for an agent, whose copying would take the cores from the shards.
		if node.IsSingleMachine && role != "agent" && process.IsSessionLeader() {
			if _, err := process.RaiseSessionPriority(); err != nil {
				logger.Info("cannot raise the CPU priority, so latency suffers if PostgreSQL keeps this machine's cores busy", "error", err)
			}
		}
		endpoint := monitoring.NewEndpoint(role)
		// The endpoint outlasts the signal, so that a router reports its drain.
		monitoringCtx, stopMonitoring := context.WithCancel(context.WithoutCancel(command.Context()))
		defer stopMonitoring()
		if err := startMonitoring(monitoringCtx, cmp.Or(*monitoringAddress, node.MonitoringAddresses[node.Name]), endpoint, logger); err != nil {
			return err
		}
		if err := run(command.Context(), node, logger, endpoint); command.Context().Err() == nil {
			return err
		}
		return nil
	}
	return command
}

func createLogger(output io.Writer, levelName, format string) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return nil, fmt.Errorf("--log-level %q is invalid; use debug, info, warn or error", levelName)
	}
	switch options := (&slog.HandlerOptions{Level: level}); format {
	case "text":
		return slog.New(slog.NewTextHandler(output, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(output, options)), nil
	}
	return nil, fmt.Errorf("--log-format %q is invalid; use text or json", format)
}

// startMonitoring serves endpoint until ctx ends, unless address is empty.
func startMonitoring(ctx context.Context, address string, endpoint *monitoring.Endpoint, logger *slog.Logger) error {
	if address == "" {
		return nil
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return fmt.Errorf("%w; check that the node is not already running, or correct monitoring_addresses or --monitoring-listen", err)
	}
	go func() {
		if err := rpc.ServeHTTP(ctx, listener, endpoint.BuildHandler(), logger); err != nil {
			logger.Error("the monitoring listener has failed", "address", address, "error", err)
		}
	}()
	return nil
}
