package faults_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/test/faults"
	"github.com/pgrekey/pgrekey/test/harness"
)

// binaryVariable has a pgrekey with failpoints. If it is empty, the work tree is built.
const binaryVariable = "PGREKEY_TEST_FAILPOINT_BINARY"

var (
	// clusterSlots has one element for each running sandbox.
	clusterSlots = make(chan struct{}, harness.CountConcurrentClusters())
	// interruptContext ends at Ctrl-C, which ends the sandboxes and removes their directories.
	interruptContext context.Context
	// errUnsupported is why this machine cannot run a sandbox, or nil.
	errUnsupported error
)

func TestMain(m *testing.M) {
	if err := runTests(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runTests(m *testing.M) error {
	var stop context.CancelFunc
	interruptContext, stop = signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if !faults.IsInSandbox() {
		errUnsupported = faults.CheckSandboxSupport(interruptContext)
	}
	if errUnsupported != nil {
		fmt.Fprintln(os.Stderr, "skipping the fault tests:", errUnsupported)
	} else if os.Getenv(binaryVariable) == "" {
		directory, err := os.MkdirTemp("", "pgrekey-binary-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		path, err := harness.BuildBinary(interruptContext, directory, faults.FailpointTag)
		if err != nil {
			return err
		}
		if err := os.Setenv(binaryVariable, path); err != nil {
			return err
		}
	}
	m.Run() // The test binary exits with this result when TestMain returns.
	return nil
}

// runInSandbox runs the test binary again in a sandbox, for t alone. Only that process calls test.
func runInSandbox(t *testing.T, test func()) {
	t.Helper()
	if faults.IsInSandbox() {
		test()
		return
	}
	if errUnsupported != nil {
		t.Skip(errUnsupported)
	}
	t.Parallel()
	clusterSlots <- struct{}{}
	defer func() { <-clusterSlots }()
	program, err := os.Executable()
	require.NoError(t, err)
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	var output bytes.Buffer
	err = faults.RunSandbox(interruptContext, &output, &output, program, "-test.v", "-test.run", pattern)
	t.Log(output.String())
	require.NoError(t, err)
	if strings.Contains(output.String(), "--- SKIP: "+t.Name()+" ") {
		t.SkipNow()
	}
	require.True(t, strings.Contains(output.String(), "--- PASS: "+t.Name()+" "), "the sandbox did not run the test")
}

// createOutputDirectory returns a directory for the logs of t. It is removed unless t fails.
func createOutputDirectory(t *testing.T) string {
	t.Helper()
	directory, err := os.MkdirTemp("", "pgrekey-fault-logs-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the logs are in %s", directory)
		} else {
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	return directory
}
