package faults_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/shorttest"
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
	var stop context.CancelFunc
	interruptContext, stop = harness.NotifyInterrupt(context.Background())
	defer stop()
	flag.Parse()
	if !faults.IsInSandbox() && !testing.Short() {
		errUnsupported = faults.CheckSandboxSupport(interruptContext)
	}
	if errUnsupported != nil {
		fmt.Fprintln(os.Stderr, "skipping the fault tests:", errUnsupported)
		m.Run()
		return
	}
	harness.RunWithBinary(interruptContext, os.Getenv(binaryVariable), []string{faults.FailpointTag}, func(path string) {
		_ = os.Setenv(binaryVariable, path) // The sandboxes inherit it. Only an invalid name or value can fail.
		m.Run()
	})
}

// runInSandbox runs the test binary again in a sandbox, for t alone. Only that process calls test.
func runInSandbox(t *testing.T, test func()) {
	t.Helper()
	shorttest.SkipServerTest(t)
	if faults.IsInSandbox() {
		test()
		return
	}
	if errUnsupported != nil {
		require.Empty(t, os.Getenv("CI"), errUnsupported)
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
		t.Skip("the test skipped itself in the sandbox; the output above has the reason")
	}
	require.True(t, strings.Contains(output.String(), "--- PASS: "+t.Name()+" "), "the sandbox did not run the test")
}
