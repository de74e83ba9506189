package harness_test

import (
	"os/signal"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/test/harness"
)

func TestNotifyInterrupt_KeepsAnIgnoredHangupIgnored(t *testing.T) {
	signal.Ignore(syscall.SIGHUP)
	ctx, stop := harness.NotifyInterrupt(t.Context())
	defer stop()
	require.True(t, signal.Ignored(syscall.SIGHUP))
	require.NoError(t, syscall.Kill(syscall.Getpid(), syscall.SIGTERM))
	<-ctx.Done()
}
