package process_test

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pgrekey/pgrekey/internal/base/process"
)

func TestRaiseBackendPriority(t *testing.T) {
	t.Parallel()
	backend := exec.CommandContext(t.Context(), "sleep", "60")
	backend.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	require.NoError(t, backend.Start())
	t.Cleanup(func() { _ = backend.Wait() })
	if err := process.RaiseBackendPriority(backend.Process.Pid); err != nil && os.Geteuid() != 0 {
		t.Skip("raising a priority needs root:", err)
	}
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, backend.Process.Pid)
	require.NoError(t, err)
	require.Equal(t, 20+15, priority, "the system call returns 20 minus the nice value")
}
