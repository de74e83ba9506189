// Package e2e_test drives the pgrekey binary on small replicated clusters under load.
package e2e_test

import (
	"context"
	"flag"
	"os"
	"testing"
	"time"

	"github.com/pgrekey/pgrekey/test/harness"
)

var (
	testTimeout = flag.Duration("e2e.timeout", 6*time.Minute, "timeout of each test")
	// binaryPath is $PGREKEY_TEST_BINARY, or a build of the work tree.
	binaryPath string
	// clusterSlots has one element for each running cluster.
	clusterSlots = make(chan struct{}, harness.CountConcurrentClusters())
	// interruptContext ends at Ctrl-C, which fails the running tests so that their clusters are removed.
	interruptContext context.Context
)

func TestMain(m *testing.M) {
	var stop context.CancelFunc
	interruptContext, stop = harness.NotifyInterrupt(context.Background())
	defer stop()
	harness.RunWithBinary(interruptContext, os.Getenv("PGREKEY_TEST_BINARY"), nil, func(path string) {
		binaryPath = path
		m.Run()
	})
}
