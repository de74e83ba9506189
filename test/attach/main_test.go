// Package attach_test drives the pgrekey binary against servers that the tests themselves run and fail over.
package attach_test

import (
	"context"
	"os"
	"testing"

	"github.com/pgrekey/pgrekey/test/harness"
)

var (
	// binaryPath is $PGREKEY_TEST_BINARY, or a build of the work tree.
	binaryPath string
	// clusterSlots has one element for each running cluster.
	clusterSlots = make(chan struct{}, harness.CountConcurrentClusters())
)

func TestMain(m *testing.M) {
	harness.RunWithBinary(context.Background(), os.Getenv("PGREKEY_TEST_BINARY"), nil, func(path string) {
		binaryPath = path
		m.Run()
	})
}
