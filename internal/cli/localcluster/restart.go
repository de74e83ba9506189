package localcluster

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/process"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/clusterstatus"
)

const (
	restartTimeout      = time.Minute
	restartPollInterval = 50 * time.Millisecond
)

// RestartProcesses restarts the controllers, agents and routers of the cluster in path, each after its predecessor answers again.
func RestartProcesses(ctx context.Context, path string, progress io.Writer) error {
	directory, err := openCluster(path)
	if err != nil {
		return err
	}
	node, err := directory.loadNode()
	if err != nil {
		return err
	}
	for _, c := range directory.listChildren(node.Cluster) {
		if err := restartChild(ctx, path, c); err != nil {
			return fmt.Errorf("restart %s: %w", c.name, err)
		}
		fmt.Fprintf(progress, "%s: restarted\n", c.name)
	}
	return nil
}

func restartChild(ctx context.Context, path string, c child) error {
	ctx, cancel := context.WithTimeoutCause(ctx, restartTimeout,
		fmt.Errorf("not every process answered within %s; see `pgrekey cluster status`", restartTimeout))
	defer cancel()
	status, err := waitUntilAllAnswer(ctx, path)
	if err != nil {
		return err
	}
	if status.SupervisorPID == 0 {
		return fmt.Errorf("the supervisor is not running; start it with `pgrekey cluster up --data-dir %s`", path)
	}
	pids, err := findPIDs(c)
	if err != nil {
		return err
	}
	if running := process.Adopt(pids[c.name], c.hasCommandLine); running != nil {
		running.Signal(syscall.SIGTERM)
		select {
		case <-running.Exited:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	_, err = waitUntilAllAnswer(ctx, path)
	return err
}

func waitUntilAllAnswer(ctx context.Context, path string) (*clusterstatus.Status, error) {
	isControllerDown := func(controller clusterstatus.Controller) bool { return !controller.IsReachable }
	isAgentDown := func(agent clusterstatus.Node) bool { return !agent.IsReachable }
	isRouterDown := func(router clusterstatus.Router) bool {
		// A router that is starting queues the connection, and serves it once it has the map.
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", router.Address)
		return err != nil || conn.Close() != nil
	}
	for {
		status, err := GetStatus(ctx, path)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(status.Controllers, isControllerDown) && !slices.ContainsFunc(status.Agents, isAgentDown) &&
			!slices.ContainsFunc(status.Routers, isRouterDown) {
			return status, nil
		}
		if timeutil.Sleep(ctx, restartPollInterval) != nil {
			return nil, context.Cause(ctx)
		}
	}
}
