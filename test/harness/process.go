package harness

import (
	"fmt"
	"os"
	"runtime"
	"syscall"

	"github.com/prometheus/procfs"
)

// The resources of one small test cluster under load.
const (
	coresPerCluster = 8
	bytesPerCluster = 4 << 30
)

// CountConcurrentClusters returns how many small clusters this machine can run at once.
func CountConcurrentClusters() int {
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

// PauseProcess sends SIGSTOP to pid. resume is idempotent, and never signals a process that reuses the pid.
func PauseProcess(pid int) (resume func(), err error) {
	process, err := signalProcess(pid, syscall.SIGSTOP)
	if err != nil {
		return nil, err
	}
	return func() { _ = process.Signal(syscall.SIGCONT) }, nil
}

// KillProcess sends SIGKILL to pid.
func KillProcess(pid int) error {
	_, err := signalProcess(pid, syscall.SIGKILL)
	return err
}

// GetParentPID returns the parent of pid.
func GetParentPID(pid int) (int, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	stat, err := process.Stat()
	return stat.PPID, err
}
