package faults

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
)

const classifyInterval = 50 * time.Millisecond

// classifier tells nftables which node sent a packet. Its source address does not, because
// Linux sends from 127.0.0.1 to every loopback address. The classifier moves each node's processes
// to a net_cls cgroup, which labels their existing and future sockets with the node's class.
//
// Cgroups are not namespaced, so all sandboxes share one for each class. A class has no effect without a sandbox's rules.
type classifier struct {
	mountPath string
	// findClass returns the class of a process, or 0 if it belongs to no node.
	findClass func(procfs.Proc) int
	// classifiedPIDs has the processes that are in their cgroup.
	classifiedPIDs map[int]bool
}

func newClassifier(mountPath string, findClass func(procfs.Proc) int) (*classifier, error) {
	if err := os.Mkdir(mountPath, 0o700); err != nil {
		return nil, err
	}
	c := &classifier{mountPath: mountPath, findClass: findClass, classifiedPIDs: map[int]bool{}}
	return c, syscall.Mount("net_cls", mountPath, "cgroup", 0, "net_cls")
}

// run classifies restarted processes until ctx ends. It retries a process that it failed to move.
func (c *classifier) run(ctx context.Context) {
	for timeutil.Sleep(ctx, classifyInterval) == nil {
		_ = c.classifyProcesses()
	}
}

func (c *classifier) classifyProcesses() error {
	processes, err := ListProcesses(func(process procfs.Proc) bool { return !c.classifiedPIDs[process.PID] })
	for _, process := range processes {
		if class := c.findClass(process); class != 0 {
			moveErr := c.moveProcess(process, class)
			c.classifiedPIDs[process.PID] = moveErr == nil
			if !errors.Is(moveErr, syscall.ESRCH) && !errors.Is(moveErr, os.ErrNotExist) {
				err = errors.Join(err, moveErr)
			}
		}
	}
	return err
}

func (c *classifier) moveProcess(process procfs.Proc, class int) error {
	name := "pgrekey-faults-" + strconv.Itoa(class)
	cgroups, err := process.Cgroups()
	if err != nil {
		return err
	}
	for _, cgroup := range cgroups {
		if cgroup.Path == "/"+name {
			return nil // A child inherits the cgroup, and a move takes milliseconds.
		}
	}
	directory := filepath.Join(c.mountPath, name)
	return errors.Join(os.MkdirAll(directory, 0o700),
		os.WriteFile(filepath.Join(directory, "net_cls.classid"), []byte(strconv.Itoa(class)), 0o600),
		os.WriteFile(filepath.Join(directory, "cgroup.procs"), []byte(strconv.Itoa(process.PID)), 0o600))
}

// removeCgroups removes the cgroups that have no process in any sandbox.
func (c *classifier) removeCgroups() {
	directories, _ := filepath.Glob(filepath.Join(c.mountPath, "pgrekey-faults-*")) // The pattern is valid.
	for _, directory := range directories {
		_ = syscall.Rmdir(directory) // It fails on a cgroup in use.
	}
}
