package preflight

import "time"

const (
	// minWritesPerTargetShard gives a shard's load a standard error of 6%, so that the busiest of 256 has about 1.2 times the mean.
	minWritesPerTargetShard = 256
	// A plan waits for those writes at most as long as one connection needs to copy the data, and not at all below minObservation.
	observationBytesPerSecond      = 50e6
	minObservation, maxObservation = time.Second, 30 * time.Second
)

// loadHistory describes the writes that the WAL of all sources shows.
type loadHistory struct {
	writeCount      int
	writesPerSecond float64
	diskBytes       float64
}

func sumLoadHistory(sources []*source) (history loadHistory) {
	for _, source := range sources {
		if !source.canReadWAL {
			return loadHistory{}
		}
		history.writeCount += len(source.writtenIDs)
		history.writesPerSecond += source.computeWriteRate()
		for _, size := range source.tableSizes {
			history.diskBytes += size.DiskBytes
		}
	}
	return history
}

// computeObservation returns how long to wait for enough writes to balance targetShardCount shards.
// It is 0 if the cluster is idle, or if the permitted wait would add less than a quarter to the sample.
func (h loadHistory) computeObservation(targetShardCount int) time.Duration {
	if h.writeCount < minTransactionCount || h.writesPerSecond <= 0 {
		return 0
	}
	missingCount := float64(minWritesPerTargetShard*targetShardCount - h.writeCount)
	seconds := min(missingCount/h.writesPerSecond, h.diskBytes/observationBytesPerSecond, maxObservation.Seconds())
	if seconds < minObservation.Seconds() || seconds*h.writesPerSecond < float64(h.writeCount)/4 {
		return 0
	}
	return time.Duration(seconds * float64(time.Second))
}
