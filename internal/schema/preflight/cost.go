package preflight

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"time"
)

// digestBytesPerRow is the size of a verification's two digests of a row whose identity has three bigint columns.
const digestBytesPerRow = 2 * 44

// Costs is what a move takes from the cluster.
type Costs struct {
	// Steps is in the order of the move. CheckCapacity sets it.
	Steps []StepCost `json:"steps"`
	// Sources is in the order of Plan.Before.
	Sources       []SourceCost       `json:"sources"`
	KeylessTables []KeylessTableCost `json:"keyless_tables,omitempty"`
}

// StepCost is the estimate for one step of a move.
type StepCost struct {
	Step    string  `json:"step"`
	Seconds float64 `json:"seconds"`
	// FloorSeconds is Seconds at the throttle's minimum rate.
	FloorSeconds float64 `json:"floor_seconds"`
	// DiskBytes is the space that the step takes, summed over one replica of each shard.
	DiskBytes float64 `json:"disk_bytes"`
	// SnapshotSeconds is the longest time for which it holds back vacuum on a serving shard, at the minimum rate.
	SnapshotSeconds float64 `json:"snapshot_seconds"`
	// Effect describes what else it does to the serving shards.
	Effect string `json:"effect"`
}

// KeylessTableCost describes a table without a primary key, which the copy and each verification read in one snapshot.
type KeylessTableCost struct {
	Table string `json:"table"`
	// MaxShardBytes is its largest size on disk on one source.
	MaxShardBytes float64 `json:"max_shard_bytes"`
}

// addSourceCosts sets the measured parts of p.Costs.
func (p *Plan) addSourceCosts(sources []*source) {
	for _, source := range sources {
		source.cost.IsPrimaryRead, source.cost.WALBytesPerSecond = !source.reader.IsStandby, source.computeWALRate()
		source.cost.TransactionsPerSecond = source.computeWriteRate()
		p.Costs.Sources = append(p.Costs.Sources, source.cost)
	}
	for _, table := range p.Tables {
		if !table.IsKeyless() || table.IsReference || table.IsPartitioned {
			continue
		}
		cost := KeylessTableCost{Table: table.FormatName()}
		for index, source := range sources {
			p.Costs.Sources[index].KeylessBytes += source.tableSizes[cost.Table].DiskBytes
			cost.MaxShardBytes = max(cost.MaxShardBytes, source.tableSizes[cost.Table].DiskBytes)
		}
		p.Costs.KeylessTables = append(p.Costs.KeylessTables, cost)
	}
	slices.SortStableFunc(p.Costs.KeylessTables, func(a, b KeylessTableCost) int { return cmp.Compare(b.MaxShardBytes, a.MaxShardBytes) })
}

func (p *Plan) estimateDigestBytes() float64 { return digestBytesPerRow * float64(p.EstimatedRows) }

func (p *Plan) estimateSteps(durations Durations) []StepCost {
	throttle := p.Throttle.WithDefaults()
	chunkSeconds, minRate := throttle.MaxSnapshotAge.Seconds(), float64(throttle.MinRate)
	var keylessBytes float64
	for _, table := range p.Costs.KeylessTables {
		keylessBytes += table.MaxShardBytes
	}
	verification := StepCost{
		Step: "verify", Seconds: durations.VerifySeconds, FloorSeconds: durations.VerifyFloorSeconds, DiskBytes: p.estimateDigestBytes(),
		SnapshotSeconds: max(chunkSeconds, max(keylessBytes, p.ReferenceDiskBytes)/min(verifyBytesPerSecond, verifyRateFactor*minRate)),
		Effect:          "scans both layouts",
	}
	retirement := verification
	retirement.Step, retirement.Effect = "retire", "verifies again, and locks each table briefly"
	return []StepCost{{
		Step: "prepare", Seconds: durations.PrepareSeconds, FloorSeconds: durations.PrepareSeconds,
		DiskBytes: p.ReferenceDiskBytes * float64(len(p.After)), Effect: "locks each table briefly",
	}, {
		Step: "copy", Seconds: durations.CopySeconds, FloorSeconds: durations.CopyFloorSeconds,
		DiskBytes:       p.ShardedDiskBytes + p.WALBytesPerSecond*durations.CopySeconds,
		SnapshotSeconds: max(chunkSeconds, keylessBytes/min(sourceBytesPerSecond, minRate)), Effect: "scans the old layout",
	}, verification, {
		Step: "cutover", Seconds: durations.CutoverSeconds, FloorSeconds: durations.CutoverSeconds,
		Effect: "holds the writes of each range for up to 2s",
	}, retirement}
}

func formatSeconds(seconds float64) string {
	return (time.Duration(max(math.Ceil(seconds), 1)) * time.Second).String()
}

// writeCosts writes tab-separated tables.
func (p *Plan) writeCosts(writer io.Writer) {
	if len(p.Costs.Steps) == 0 {
		return
	}
	fmt.Fprintln(writer, "\nSTEP\tTIME\tAT MINIMUM RATE\tDISK, ONE COPY\tSNAPSHOT UP TO\tEFFECT")
	for _, step := range p.Costs.Steps {
		fmt.Fprintf(writer, "%s\t%s\t%s\t%s\t%s\t%s\n", step.Step, formatSeconds(step.Seconds), formatSeconds(step.FloorSeconds),
			formatBytes(step.DiskBytes), formatSeconds(step.SnapshotSeconds), step.Effect)
	}
	p.writeSourceCosts(writer)
	if tables := p.Costs.KeylessTables; len(tables) > 0 {
		fmt.Fprintln(writer, "\nTABLE WITHOUT A KEY\tLARGEST SHARD\tSNAPSHOT OF THE COPY, UNTHROTTLED")
		for _, table := range tables[:min(len(tables), maxShardRowCount)] {
			fmt.Fprintf(writer, "%s\t%s\t%s\n", table.Table, formatBytes(table.MaxShardBytes),
				formatSeconds(table.MaxShardBytes/sourceBytesPerSecond))
		}
		writeOmittedCount(writer, len(tables), "smaller tables")
	}
}

// writeSourceCosts lists the sources with the shortest retention, and every one that is read on its primary.
func (p *Plan) writeSourceCosts(writer io.Writer) {
	getMinutes := func(source SourceCost) float64 { return *cmp.Or(source.RetentionMinutes, new(math.Inf(1))) }
	sources := slices.SortedStableFunc(slices.Values(p.Costs.Sources), func(a, b SourceCost) int {
		return cmp.Compare(getMinutes(a), getMinutes(b))
	})
	fmt.Fprintln(writer, "\nOLD SHARD\tWAL\tRETENTION\tREAD ON")
	for index, source := range sources {
		retention, role := "until the disk is full", "standby"
		if source.RetentionMinutes != nil {
			retention = fmt.Sprintf("%.1f minutes (%s)", *source.RetentionMinutes, formatBytes(source.RetentionBytes))
		} else if source.RetentionBytes >= 0 {
			retention = formatBytes(source.RetentionBytes)
		}
		if source.IsPrimaryRead {
			role = "primary, which has no spare standby"
		}
		if index < maxShardRowCount || source.IsPrimaryRead {
			fmt.Fprintf(writer, "%s\t%s/s\t%s\t%s\n", source.Shard, formatBytes(source.WALBytesPerSecond), retention, role)
		}
	}
	if len(sources) > maxShardRowCount {
		fmt.Fprintln(writer, "Any other old shard has a longer retention and is read on a standby; --json lists all.")
	}
}

func writeOmittedCount(writer io.Writer, rowCount int, description string) {
	if rowCount > maxShardRowCount {
		fmt.Fprintf(writer, "... and %d %s; --json lists all.\n", rowCount-maxShardRowCount, description)
	}
}
