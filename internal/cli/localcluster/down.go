package localcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/base/process"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

const (
	// Every process is safe to kill. The timeouts only bound the wait for an orderly exit.
	childExitTimeout    = 2 * time.Second
	instanceStopTimeout = 20 * time.Second
	reapTimeout         = 3 * time.Second
	exitPollInterval    = 10 * time.Millisecond
)

// StopCluster stops every process of the cluster in path, and keeps its data.
func StopCluster(path string) error {
	directory, err := openCluster(path)
	if err != nil {
		return err
	}
	lockFile, err := directory.acquireLock()
	if err != nil {
		return err
	}
	defer lockFile.Close()
	pids := directory.listProcesses()
	if err := directory.stopProcesses(); err != nil {
		return err
	}
	// The processes are orphans, which remain visible until the init process has reaped them.
	for startTime := time.Now(); len(pids) > 0 && time.Since(startTime) < reapTimeout; time.Sleep(exitPollInterval) {
		pids = slices.DeleteFunc(pids, func(pid int) bool { return errors.Is(syscall.Kill(pid, 0), syscall.ESRCH) })
	}
	return nil
}

// listProcesses returns the pids of the supervisor, its children and the postmasters.
func (d dataDirectory) listProcesses() []int {
	pids, _ := process.List(d.isOwnProcess) // stopProcesses reports the same error.
	for _, instance := range d.listInstances() {
		if pid := instance.FindPostmasterPID(); pid != 0 {
			pids = append(pids, pid)
		}
	}
	return pids
}

// isOwnProcess accepts the supervisor and every child. It does not read the configuration, which can be invalid or lack a running node.
func (d dataDirectory) isOwnProcess(commandLine string) bool {
	if arguments := strings.Split(commandLine, "\x00"); len(arguments) > 5 && slices.Contains(childRoles, arguments[1]) {
		return d.getChild(arguments[1], arguments[5]).hasCommandLine(commandLine)
	}
	return d.getSupervisor().hasCommandLine(commandLine)
}

func (d dataDirectory) stopProcesses() error {
	if err := stopChildren(d.getSupervisor().hasCommandLine); err != nil {
		return err
	}
	if err := stopChildren(d.isOwnProcess); err != nil {
		return err
	}
	return stopInstances(d.listInstances())
}

// stopChildren returns when no process that isChild accepts is running.
func stopChildren(isChild func(commandLine string) bool) error {
	signals := []syscall.Signal{syscall.SIGTERM, syscall.SIGCONT}
	for startTime := time.Now(); ; signals = nil {
		if time.Since(startTime) > childExitTimeout {
			signals = []syscall.Signal{syscall.SIGKILL}
		}
		if processCount, err := signalProcesses(isChild, signals...); processCount == 0 || err != nil {
			return err
		}
		time.Sleep(exitPollInterval)
	}
}

// stopInstances stops the primaries first, so that their standbys receive all WAL.
func stopInstances(instances []*postgres.Instance) error {
	var filters []func(string) bool
	var primaries, standbys []*postgres.Instance
	for _, instance := range instances {
		filters = append(filters, instance.BuildProcessFilter())
		if instance.IsStandby() {
			standbys = append(standbys, instance)
		} else {
			primaries = append(primaries, instance)
		}
	}
	_, err := signalProcesses(func(commandLine string) bool {
		return slices.ContainsFunc(filters, func(filter func(string) bool) bool { return filter(commandLine) })
	}, syscall.SIGCONT)
	for _, batch := range [][]*postgres.Instance{primaries, standbys} {
		ctx, cancel := context.WithTimeout(context.Background(), instanceStopTimeout)
		var group errgroup.Group
		for _, instance := range batch {
			group.Go(func() error { return instance.Stop(ctx) })
		}
		err = errors.Join(err, group.Wait())
		cancel()
	}
	return err
}

// signalProcesses sends signals to each process whose command line isExpected accepts, and returns their number.
func signalProcesses(isExpected func(commandLine string) bool, signals ...syscall.Signal) (int, error) {
	pids, err := process.SignalAll(isExpected, signals...)
	if err != nil {
		return 0, fmt.Errorf("%w; run the command as the user that started the cluster", err)
	}
	return len(pids), nil
}
