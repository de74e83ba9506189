package memory

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
)

const softLimitInterval = 200 * time.Millisecond

// runtimeUsage is the memory of the Go runtime that a collection cannot free.
type runtimeUsage struct {
	liveHeapBytes, stackBytes, metadataBytes int64
}

// MaintainSoftLimit keeps the runtime's memory limit at minBytes or above until ctx ends. Under a constant limit, the
// collector runs continuously once the live memory exceeds it, and that grows with the number of shard pairs on a host.
func MaintainSoftLimit(ctx context.Context, minBytes int64) {
	for err := error(nil); err == nil; err = timeutil.Sleep(ctx, softLimitInterval) {
		debug.SetMemoryLimit(readRuntimeUsage().computeSoftLimit(minBytes))
	}
}

// computeSoftLimit leaves room for half as much garbage as a collection has to scan.
func (u runtimeUsage) computeSoftLimit(minBytes int64) int64 {
	return max(minBytes, (u.liveHeapBytes+u.stackBytes)*3/2+u.metadataBytes)
}

func readRuntimeUsage() runtimeUsage {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/memory/classes/metadata/other:bytes"},
	}
	metrics.Read(samples)
	getBytes := func(index int) int64 { return int64(samples[index].Value.Uint64()) } //nolint:gosec // Below 2^63 bytes.
	return runtimeUsage{liveHeapBytes: getBytes(0), stackBytes: getBytes(1), metadataBytes: getBytes(2)}
}
