package harness

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// The resources of one small test cluster under load.
const (
	coresPerCluster = 8
	bytesPerCluster = 4 << 30
)

const pauseTimeout = 30 * time.Second

// CountConcurrentClusters returns how many small clusters this machine can run at once, unless $PGREKEY_TEST_CLUSTERS has that number.
func CountConcurrentClusters() int {
	if count, err := strconv.Atoi(os.Getenv("PGREKEY_TEST_CLUSTERS")); err == nil {
		return max(count, 1)
	}
	count := runtime.GOMAXPROCS(0) / coresPerCluster
	var system syscall.Sysinfo_t
	if syscall.Sysinfo(&system) == nil {
		count = min(count, int(system.Totalram*uint64(system.Unit)/bytesPerCluster)) //nolint:gosec // A small quotient.
	}
	return max(count, 1)
}

func signalProcess(pid int, signal syscall.Signal) (*os.Process, error) {
	// kill(2) treats these values as process groups.
	if pid <= 1 {
		return nil, fmt.Errorf("cannot signal pid %d: the process is not running", pid)
	}
	process, err := os.FindProcess(pid)
	if err != nil {
		return nil, err
	}
	return process, process.Signal(signal)
}

// PauseProcess sends SIGSTOP to pid and waits until it has stopped. resume is idempotent, and never signals a process that reuses the pid.
func PauseProcess(pid int) (resume func(), err error) {
	process, err := signalProcess(pid, syscall.SIGSTOP)
	if err != nil {
		return nil, err
	}
	// Threads keep running until the one that receives the signal is scheduled.
	resume = func() { _ = process.Signal(syscall.SIGCONT) }
	for deadline := time.Now().Add(pauseTimeout); hasRunningThread(pid); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			resume()
			return nil, fmt.Errorf("pid %d did not stop within %s of SIGSTOP", pid, pauseTimeout)
		}
	}
	return resume, nil
}

// hasRunningThread reports whether a thread of pid has neither stopped nor exited.
func hasRunningThread(pid int) bool {
	threads, _ := procfs.AllThreads(pid) // An exited process has none.
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && !strings.ContainsAny(stat.State, "TZX")
	})
}

// KillProcess sends SIGKILL to pid.
func KillProcess(pid int) error {
	_, err := signalProcess(pid, syscall.SIGKILL)
	return err
}
