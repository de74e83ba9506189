package preflight

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/pgrekey/pgrekey/internal/model/sizing"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// recommendedRetention lets a slot outlast a batch job or a reboot.
const recommendedRetention = 10 * time.Minute

// SourceCost is what a move takes from one shard of the current layout.
type SourceCost struct {
	Shard string `json:"shard"`
	// IsPrimaryRead is true if the shard has no standby that commits can do without.
	IsPrimaryRead     bool    `json:"is_primary_read"`
	WALBytesPerSecond float64 `json:"wal_bytes_per_second"`
	// RetentionBytes is the WAL that the move's slot may retain, or negative if only an unknown disk limits it.
	RetentionBytes float64 `json:"retention_bytes"`
	// RetentionMinutes is how long that lasts. It is nil if the limit is unknown or the shard is idle. CheckCapacity sets it.
	RetentionMinutes *float64 `json:"retention_minutes"`
	// ReleaseDelay is the time for which a slot retains the WAL that its stream has confirmed.
	ReleaseDelay time.Duration `json:"release_delay_ns"`
	// MaxSnapshotAge is the number of transactions after which a move releases a snapshot.
	MaxSnapshotAge        float64 `json:"max_snapshot_transaction_count"`
	TransactionsPerSecond float64 `json:"transactions_per_second"`
	// KeylessBytes is the size of the tables that are copied in one snapshot.
	KeylessBytes float64 `json:"keyless_bytes"`
}

// readRetention sets the fields of s.cost that the server's settings determine.
func (s *source) readRetention(ctx context.Context) error {
	s.cost = SourceCost{Shard: s.shard, ReleaseDelay: time.Second}
	if postgres.GetMajorVersion(s.conn.PgConn()) < 16 {
		s.cost.ReleaseDelay = 30 * time.Second
	}
	return s.conn.QueryRow(ctx, "SELECT pg_size_bytes(current_setting('max_slot_wal_keep_size')), "+postgres.MaxSnapshotAgeSQL).
		Scan(&s.cost.RetentionBytes, &s.cost.MaxSnapshotAge)
}

// SizeRetention replaces the retention of each source with its share of its host's disk, up to which an agent raises it.
func (p *Plan) SizeRetention(hosts map[string]HostCapacity) {
	diskRates := map[string]float64{}
	for _, source := range p.Costs.Sources {
		diskRates[hosts[p.SourceHosts[source.Shard]].DiskID] += source.WALBytesPerSecond
	}
	for index, source := range p.Costs.Sources {
		if host, isKnown := hosts[p.SourceHosts[source.Shard]]; isKnown && source.WALBytesPerSecond > 0 {
			// Without the disk's size, this is the lower bound.
			diskBytes := float64(sizing.ComputeRetainableBytes(host.FreeDiskBytes, math.MaxInt64, 0))
			p.Costs.Sources[index].RetentionBytes = max(diskBytes*source.WALBytesPerSecond/diskRates[host.DiskID], sizing.MinRetentionBytes)
		}
	}
}

// checkRetention sets RetentionMinutes, and refuses a source that would lose its slot without any fault.
func (r *report) checkRetention(sources []SourceCost, ignoresDiskSpace bool) {
	var endangeredShards []string
	for index, source := range sources {
		if source.RetentionBytes < 0 || source.WALBytesPerSecond <= 0 {
			continue
		}
		seconds := source.RetentionBytes / source.WALBytesPerSecond
		sources[index].RetentionMinutes = new(seconds / 60)
		if seconds < source.ReleaseDelay.Seconds() && !ignoresDiskSpace {
			r.addProblem(fmt.Sprintf("on %s: a slot may retain %s of WAL, but needs %s at %s/s, so the copy would never finish",
				source.Shard, formatBytes(source.RetentionBytes), formatBytes(source.WALBytesPerSecond*source.ReleaseDelay.Seconds()),
				formatBytes(source.WALBytesPerSecond)),
				"raise max_slot_wal_keep_size, free disk space or, if that rate was a burst, pass --ignore-disk-space")
		} else if seconds < recommendedRetention.Seconds() {
			endangeredShards = append(endangeredShards, source.Shard)
		}
	}
	if len(endangeredShards) > 0 {
		r.addWarning("the WAL retention of %s is under %.0f minutes; a longer transaction or agent outage repeats the shard's copy",
			formatShards(endangeredShards), recommendedRetention.Minutes())
	}
}
