package memory

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSoftLimit_ExceedsTheLiveMemory(t *testing.T) {
	const minBytes, liveBytes = 48 << 20, 64 << 20
	runtime.GC()
	require.EqualValues(t, minBytes, readRuntimeUsage().computeSoftLimit(minBytes))

	live := make([]byte, liveBytes)
	runtime.GC()
	require.GreaterOrEqual(t, readRuntimeUsage().computeSoftLimit(minBytes), int64(liveBytes*3/2))
	runtime.KeepAlive(live)

	runtime.GC()
	require.EqualValues(t, minBytes, readRuntimeUsage().computeSoftLimit(minBytes))
}
