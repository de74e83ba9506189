package harness

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"testing"
)

// NotifyInterrupt returns a context that ends at SIGINT, SIGTERM or SIGHUP, so that the caller can remove its clusters.
func NotifyInterrupt(parent context.Context) (context.Context, context.CancelFunc) {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // A handler would undo nohup.
		signals = append(signals, syscall.SIGHUP)
	}
	return signal.NotifyContext(parent, signals...)
}

// RunWithBinary is the body of a TestMain. It calls runTests with binaryPath or, if that is empty, with a temporary
// build of the work tree. Under -short it builds nothing. If the build fails, the process exits with status 1.
func RunWithBinary(ctx context.Context, binaryPath string, buildTags []string, runTests func(binaryPath string)) {
	flag.Parse()
	if binaryPath != "" || testing.Short() {
		runTests(binaryPath)
	} else if err := runWithTemporaryBinary(ctx, buildTags, runTests); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runWithTemporaryBinary(ctx context.Context, buildTags []string, runTests func(binaryPath string)) error {
	directory, err := os.MkdirTemp("", "pgrekey-binary-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	binaryPath, err := BuildBinary(ctx, directory, buildTags...)
	if err == nil {
		runTests(binaryPath)
	}
	return err
}
