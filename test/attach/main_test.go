// Package attach_test drives the pgrekey binary against servers that the tests themselves run and fail over.
package attach_test

import (
	"context"
	"fmt"
	"os"
	"testing"

	"github.com/pgrekey/pgrekey/test/harness"
)

var (
	// binaryPath is $PGREKEY_TEST_BINARY, or a build of the work tree.
	binaryPath = os.Getenv("PGREKEY_TEST_BINARY")
	// clusterSlots has one element for each running cluster.
	clusterSlots = make(chan struct{}, harness.CountConcurrentClusters())
)

func TestMain(m *testing.M) {
	if err := runTests(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runTests(m *testing.M) error {
	if binaryPath == "" {
		directory, err := os.MkdirTemp("", "pgrekey-binary-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		if binaryPath, err = harness.BuildBinary(context.Background(), directory); err != nil {
			return err
		}
	}
	m.Run() // The test binary exits with this result when TestMain returns.
	return nil
}
