package process

import (
	"crypto/rand"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A filter that accepts a command line only once stands for a pid that is reused after the scan.
func TestSignalAll_SkipsAProcessThatNoLongerMatches(t *testing.T) {
	command := exec.CommandContext(t.Context(), "sleep", "600")
	command.Args[0] = "/" + rand.Text() + "/sleep"
	require.NoError(t, command.Start())
	isCommand := func(commandLine string) bool { return strings.HasPrefix(commandLine, command.Args[0]) }
	require.Eventually(t, func() bool { return isCommand(ReadCommandLine(command.Process.Pid)) }, time.Minute, time.Millisecond)

	matchCount := 0
	_, err := SignalAll(func(commandLine string) bool {
		if !isCommand(commandLine) {
			return false
		}
		matchCount++
		return matchCount == 1
	}, syscall.SIGKILL)
	require.NoError(t, err)
	pids, err := SignalAll(isCommand, syscall.SIGTERM)
	require.NoError(t, err)
	require.Equal(t, []int{command.Process.Pid}, pids)
	require.EqualError(t, command.Wait(), "signal: terminated")
}
