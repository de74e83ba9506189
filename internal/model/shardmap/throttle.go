package shardmap

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// UnlimitedRate is a rate in bytes per second that no host reaches.
const UnlimitedRate = 1_000_000_000_000

// The defaults of Throttle.
const (
	DefaultMinRate        = 8_000_000
	DefaultLatencyMargin  = 700 * time.Microsecond
	DefaultMaxSnapshotAge = 10 * time.Second
)

// Throttle limits what a move takes from the shards that serve traffic. A zero field has its default.
type Throttle struct {
	// MinRate and MaxRate bound the backfill of each host, in bytes per second. Feedback chooses between them.
	MinRate int64 `json:"min_rate,omitempty"`
	MaxRate int64 `json:"max_rate,omitempty"`
	// LatencyMargin is what the backfill may add to a commit.
	LatencyMargin time.Duration `json:"latency_margin_ns,omitempty"`
	// MaxSnapshotAge bounds the snapshot of a chunk, which holds back vacuum. A slower chunk is read in halves.
	MaxSnapshotAge time.Duration `json:"max_snapshot_age_ns,omitempty"`
	// DiskReserveBytes is the free space that the move leaves on each host. The default depends on the disk.
	DiskReserveBytes int64 `json:"disk_reserve_bytes,omitempty"`
}

// WithFallback returns t with each zero field taken from fallback.
func (t Throttle) WithFallback(fallback Throttle) Throttle {
	return Throttle{
		MinRate: cmp.Or(t.MinRate, fallback.MinRate), MaxRate: cmp.Or(t.MaxRate, fallback.MaxRate),
		LatencyMargin: cmp.Or(t.LatencyMargin, fallback.LatencyMargin), MaxSnapshotAge: cmp.Or(t.MaxSnapshotAge, fallback.MaxSnapshotAge),
		DiskReserveBytes: cmp.Or(t.DiskReserveBytes, fallback.DiskReserveBytes),
	}
}

// WithDefaults returns the limits in force. The default floor gives way to a lower MaxRate.
func (t Throttle) WithDefaults() Throttle {
	maxRate := cmp.Or(t.MaxRate, UnlimitedRate)
	return t.WithFallback(Throttle{
		MinRate: min(DefaultMinRate, maxRate), MaxRate: maxRate, LatencyMargin: DefaultLatencyMargin, MaxSnapshotAge: DefaultMaxSnapshotAge,
	})
}

// Validate returns an error if the limits cannot be kept.
func (t Throttle) Validate() error {
	const lowestRate, shortestSnapshotAge = 1000, time.Second
	switch t = t.WithDefaults(); {
	case t.MinRate < lowestRate || t.MaxRate > UnlimitedRate:
		return fmt.Errorf("a rate must be from %d to %d bytes per second; `pgrekey reshard pause` stops the backfill",
			lowestRate, int64(UnlimitedRate))
	case t.MinRate > t.MaxRate:
		return fmt.Errorf("the minimum rate of %d bytes per second is above the maximum rate of %d; change both", t.MinRate, t.MaxRate)
	case t.MaxSnapshotAge < shortestSnapshotAge:
		return fmt.Errorf("the maximum snapshot age must be at least %s, not %s", shortestSnapshotAge, t.MaxSnapshotAge)
	case t.LatencyMargin < 0 || t.DiskReserveBytes < 0:
		return errors.New("the latency margin and the disk reserve must be positive")
	}
	return nil
}

// GetDiskReserveBytes returns the reserve of a file system of diskBytes: by default 2% of it, from 1 GB to 64 GB.
func (t Throttle) GetDiskReserveBytes(diskBytes int64) int64 {
	return cmp.Or(t.DiskReserveBytes, min(max(diskBytes/50, 1e9), 64e9))
}

// DiskLevel is how far the free space of a host has fallen.
type DiskLevel int

const (
	// DiskNormal has more than the reserve.
	DiskNormal DiskLevel = iota
	// DiskLow has less than the reserve. Every backfill stops, since each one writes to every host.
	DiskLow
	// DiskCritical has less than half of the reserve. The streams stop unless a rollback
	// needs them, and the shards on the host give up slots that retain much WAL.
	DiskCritical
)

// GetDiskLevel returns the highest level of any host.
func (m *Move) GetDiskLevel() DiskLevel {
	return slices.Max(append(slices.Collect(maps.Values(m.DiskLevels)), DiskNormal))
}

// SetDiskLevel records the level of host.
func (m *Move) SetDiskLevel(host string, level DiskLevel) {
	if m.DiskLevels == nil {
		m.DiskLevels = map[string]DiskLevel{}
	}
	if m.DiskLevels[host] = level; level == DiskNormal {
		delete(m.DiskLevels, host)
	}
}

// AreStreamsStopped reports whether no reader or applier may run. Once a range has moved, they carry its only way back.
func (m *Move) AreStreamsStopped() bool {
	return m.GetDiskLevel() == DiskCritical && m.Cut == nil && m.EverMoved.CountRanges() == 0
}
