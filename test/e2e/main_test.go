// Package e2e_test drives the pgrekey binary on small replicated clusters under load.
package e2e_test

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"testing"

	"github.com/pgrekey/pgrekey/test/harness"
)

var (
	// binaryPath is $PGREKEY_TEST_BINARY, or a build of the work tree.
	binaryPath = os.Getenv("PGREKEY_TEST_BINARY")
	// clusterSlots has one element for each running cluster.
	clusterSlots = make(chan struct{}, harness.CountConcurrentClusters())
	// interruptContext ends at Ctrl-C, which fails the running tests so that their clusters are removed.
	interruptContext context.Context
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
	if binaryPath == "" {
		directory, err := os.MkdirTemp("", "pgrekey-binary-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		if binaryPath, err = harness.BuildBinary(interruptContext, directory); err != nil {
			return err
		}
	}
	m.Run() // The test binary exits with this result when TestMain returns.
	return nil
}
