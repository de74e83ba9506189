package localcluster

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/fileutil"
	"github.com/pgrekey/pgrekey/internal/base/process"
	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/cluster/config"
)

const (
	supervisorName = "supervisor"
	// restartDelay applies to a process that ran for less than that. Any other restarts at once.
	restartDelay = 300 * time.Millisecond
	// The processes share one machine, and Go wakes an idle thread for each ready goroutine. With a thread
	// for every core, a router takes 60% more CPU time (journal/decisions/scheduling.md).
	coresPerThread, minThreadCount = 8, 2
)

// child is one pgrekey process of a local cluster. Its arguments identify it, so no pid file can go stale.
type child struct {
	name      string
	arguments []string
}

func (d dataDirectory) getSupervisor() child {
	return child{name: supervisorName, arguments: []string{"cluster", "supervise", "--data-dir", string(d)}}
}

// childRoles has the subcommands that the supervisor runs.
var childRoles = []string{"controller", "agent", "router"}

func (d dataDirectory) getChild(role, name string) child {
	return child{name: name, arguments: []string{role, "--config", d.getPath(config.ClusterFileName), "--name", name}}
}

// listChildren returns the processes that the supervisor runs.
func (d dataDirectory) listChildren(cluster *config.Cluster) []child {
	var children []child
	add := func(role, name string) { children = append(children, d.getChild(role, name)) }
	for _, controller := range cluster.Controllers {
		add("controller", controller.Name)
	}
	for _, host := range cluster.Hosts {
		add("agent", host.Name)
	}
	for _, router := range cluster.Routers {
		add("router", router.Name)
	}
	return children
}

func (c child) hasCommandLine(commandLine string) bool {
	_, arguments, _ := strings.Cut(commandLine, "\x00")
	return arguments == strings.Join(c.arguments, "\x00")+"\x00"
}

// findPIDs returns the pid of each of children that is running, by name.
func findPIDs(children ...child) (map[string]int, error) {
	pids := map[string]int{}
	err := process.Visit(func(pid int, commandLine string) {
		for _, candidate := range children {
			// Between fork and exec, a new process has the command line of its parent.
			if candidate.hasCommandLine(commandLine) && (pids[candidate.name] == 0 || pids[candidate.name] != process.ReadParentPID(pid)) {
				pids[candidate.name] = pid
			}
		}
	})
	return pids, err
}

// startChild starts a detached process whose output goes to its log file.
func (d dataDirectory) startChild(executable string, c child) (*process.Process, error) {
	if err := os.Mkdir(d.getPath(logsDirectoryName), 0o700); err != nil && !os.IsExist(err) {
		return nil, err
	}
	logFile, err := os.OpenFile(d.getLogPath(c.name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(executable, c.arguments...)
	command.Dir, command.Stdout, command.Stderr, command.SysProcAttr = "/", logFile, logFile, &syscall.SysProcAttr{Setsid: true}
	// A later entry overrides an earlier one, so the user's GOMAXPROCS holds.
	command.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(max(minThreadCount, runtime.GOMAXPROCS(0)/coresPerThread))}, os.Environ()...)
	return process.Start(command)
}

// SuperviseProcesses runs the controllers, agents and routers of the cluster in path, and restarts each one that exits.
// When ctx ends they keep running, and the next supervisor adopts them. If the cluster is deleted, they are stopped.
func SuperviseProcesses(ctx context.Context, path, executable string, logger *slog.Logger) error {
	directory, err := openCluster(path)
	if err != nil {
		return err
	}
	node, err := directory.loadNode()
	if err != nil {
		return err
	}
	children := directory.listChildren(node.Cluster)
	pids, err := findPIDs(children...)
	if err != nil {
		return err
	}
	childCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var tasks sync.WaitGroup
	for _, c := range children {
		tasks.Go(func() { directory.superviseChild(childCtx, executable, c, pids[c.name], logger) })
	}
	for fileutil.IsPresent(directory.getPath(manifestFileName)) {
		if timeutil.Sleep(ctx, time.Second) != nil {
			return nil //nolint:nilerr // A signal is the ordinary way to stop.
		}
	}
	// PostgreSQL shuts down by itself when its data directory is gone.
	cancel()
	tasks.Wait()
	return stopChildren(func(commandLine string) bool {
		return directory.isOwnProcess(commandLine) && !directory.getSupervisor().hasCommandLine(commandLine)
	})
}

func (d dataDirectory) superviseChild(ctx context.Context, executable string, c child, pid int, logger *slog.Logger) {
	for running := process.Adopt(pid, c.hasCommandLine); ctx.Err() == nil; running = nil {
		startTime := time.Now()
		if running == nil {
			var err error
			if running, err = d.startChild(executable, c); err != nil {
				logger.Error("cannot start the process", "name", c.name, "error", err)
			}
		}
		if running != nil {
			select {
			case <-ctx.Done():
			case <-running.Exited:
				logger.Warn(exitMessage, "name", c.name, "pid", running.PID)
			}
		}
		_ = timeutil.Sleep(ctx, restartDelay-time.Since(startTime)) // The loop's condition checks ctx.
	}
}

// exitMessage is logged for each exit of a child. Up counts these lines.
const exitMessage = "exited"

// countExits returns how often the supervisor has logged the exit of c.
func (d dataDirectory) countExits(c child) int {
	content, _ := os.ReadFile(d.getLogPath(supervisorName)) // A missing log has no exits.
	return strings.Count(string(content), "msg="+exitMessage+" name="+c.name+" ")
}
