package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const hangVariable = "PGREKEY_TEST_HANG"

func logForever() {
	for range time.Tick(10 * time.Millisecond) {
		_, _ = os.Stdout.WriteString(`{"Action":"output"}` + "\n")
	}
}

func TestRunCommand_PrintsTheGoroutinesOfAHungTest(t *testing.T) {
	if os.Getenv(hangVariable) != "" {
		logForever()
	}
	t.Parallel()
	var output strings.Builder
	// The shell ignores SIGQUIT, as `go test` does, and its sleep stands for a server.
	script := "trap '' QUIT; sleep 600 & " + hangVariable + `=1 "$0" -test.run ` + t.Name() + " 2>&1; wait"
	require.ErrorIs(t, runCommand(t.Context(), &output, 3*time.Second, "sh", "-c", script, os.Args[0]), errHang)
	require.Contains(t, output.String(), "logForever")
}

func TestRunCommand_WaitsWhileTestsEnd(t *testing.T) {
	t.Parallel()
	var output strings.Builder
	err := runCommand(t.Context(), &output, 3*time.Second, "sh", "-c", `for _ in $(seq 40); do echo '{"Action":"pass"}'; sleep 0.1; done; exit 3`)
	var exitError *exec.ExitError
	require.ErrorAs(t, err, &exitError)
	require.Equal(t, 3, exitError.ExitCode())
	require.Equal(t, 40, strings.Count(output.String(), "pass"))
}
