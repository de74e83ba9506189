package preflight

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/pgrekey/pgrekey/internal/model/catalog"
)

const maxShardRowCount = 16

// WriteText writes a summary of the plan for an operator. The JSON form has every shard and range.
func (p *Plan) WriteText(writer io.Writer) error {
	var text bytes.Buffer
	if target := p.Target; target.IsPartial() {
		fmt.Fprintf(&text, "Move %d of %d ranges from %d of %d shards to %d new shards. Sources that keep serving: %d.\n",
			target.CountAssignedRanges(), target.CountRanges(), len(p.Before), len(target.Origin.Shards), len(p.After), len(target.ListServingSources()))
	} else {
		fmt.Fprintf(&text, "Move %d shards by (%s) to %d shards by (%s), in %d ranges.\n",
			len(p.Before), strings.Join(p.CurrentKeyColumns, ", "), len(p.After), strings.Join(target.KeyColumns, ", "), target.CountRanges())
	}
	fmt.Fprintf(&text, "About %s in %s rows will be copied.\n", formatBytes(float64(p.EstimatedBytes)), humanize.Comma(p.EstimatedRows))
	if p.EstimatedSeconds > 0 {
		fmt.Fprintf(&text, "The move takes roughly %s, or up to %s if slow commits keep the throttle at its minimum rate.\n",
			time.Duration(p.EstimatedSeconds)*time.Second, time.Duration(p.FloorSeconds)*time.Second)
	}
	if p.EstimatedDiskBytes > 0 {
		fmt.Fprintf(&text, "The new replicas need up to %s of disk in all.\n", formatBytes(float64(p.EstimatedDiskBytes)))
	}
	if p.SplitTenantCount > 0 {
		fmt.Fprintf(&text, "Values of %s that are split over several ranges: %d of %s sampled.\n",
			p.Target.KeyColumns[0], p.SplitTenantCount, humanize.Comma(int64(p.SampledTenantCount)))
	}

	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(columns, "\nTABLE\tPLACEMENT")
	for _, table := range p.Tables {
		if table.Root == "" {
			fmt.Fprintf(columns, "%s\t%s\n", table.FormatName(), p.formatPlacement(table))
		}
	}
	p.writeLookups(columns)
	p.writeCosts(columns)
	fmt.Fprintln(columns, "\nPER SHARD\tMEAN\tMAXIMUM\tMAXIMUM/MEAN\tSHARD")
	getBytes := func(shard ShardEstimate) float64 { return float64(shard.Bytes) }
	writeBalance(columns, "size before", p.Before, 0, getBytes, formatBytes)
	writeBalance(columns, "size after", p.After, p.ExpectedMaxBytes, getBytes, formatBytes)
	getWrites := func(shard ShardEstimate) float64 { return shard.WritesPerSecond }
	writeBalance(columns, "writes before", p.Before, 0, getWrites, formatWrites)
	writeBalance(columns, "writes after", p.After, p.ExpectedMaxWritesPerSecond, getWrites, formatWrites)
	writeTenants(columns, p.Target.KeyColumns, p.HeaviestTenants)
	p.writeShards(columns)
	p.Traffic.WriteTable(columns)
	p.writeCPU(columns)
	if err := columns.Flush(); err != nil {
		return err
	}

	fmt.Fprintf(&text, "\nThe figures come from samples, with %s recent writes. The maxima after the move include the sampling error.\n",
		humanize.Comma(int64(p.SampledWriteCount)))
	if p.SampledWriteCount == 0 {
		fmt.Fprintln(&text, "The write rate was too low to sample, so writes are shown as none and only sizes are balanced.")
	}
	if len(p.SingleCutReasons) > 0 {
		fmt.Fprintf(&text, "\nThis move cuts all ranges at once, in both directions, so all writes pause together. "+
			"These changes restore gradual cuts:\n  %s\n", strings.Join(p.SingleCutReasons, "\n  "))
	}
	if len(p.Warnings) > 0 {
		fmt.Fprintf(&text, "\nWarning: %s.\n", strings.Join(p.Warnings, ".\nWarning: "))
	}
	_, err := text.WriteTo(writer)
	return err
}

func (p *Plan) formatPlacement(table catalog.Table) string {
	key, isSharded := p.Target.TableKeys[table.FormatName()]
	switch {
	case !isSharded:
		return "a copy on every shard"
	case len(key.Columns) == 0:
		rangeIndex := p.Target.FindRange(key.ComputeID(nil))
		if shards := p.Target.ListShards([]int{rangeIndex}); shards != nil {
			return "all rows on " + shards[0]
		}
		return "all rows on " + p.Target.GetOldShard(rangeIndex)
	}
	var names []string
	for _, column := range key.Columns {
		names = append(names, column.Name)
	}
	return "by (" + strings.Join(names, ", ") + ")"
}

// writeBalance writes one tab-separated row with the mean and the maximum of getValue over shards.
// expectedMaximum replaces the maximum if it is higher.
func writeBalance(writer io.Writer, label string, shards []ShardEstimate, expectedMaximum float64, getValue func(ShardEstimate) float64,
	formatValue func(float64) string,
) {
	var mean float64
	var largest ShardEstimate
	for _, shard := range shards {
		mean += getValue(shard) / float64(len(shards))
		if getValue(shard) > getValue(largest) {
			largest = shard
		}
	}
	if mean == 0 {
		fmt.Fprintf(writer, "%s\tnone\t-\t-\t-\n", label)
		return
	}
	maximum := max(getValue(largest), expectedMaximum)
	fmt.Fprintf(writer, "%s\t%s\t%s\t%.2f\t%s\n", label, formatValue(mean), formatValue(maximum), maximum/mean, largest.Shard)
}

// WriteText writes the tables of `cluster status`.
func (u *Usage) WriteText(writer io.Writer) error {
	columns := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintln(columns, "\nSHARD\tSIZE\tWRITES\tDISK")
	for _, shard := range u.Shards {
		fmt.Fprintf(columns, "%s\t%s\t%s\t%s\n", shard.Shard, formatBytes(float64(shard.Bytes)), formatWrites(shard.WritesPerSecond),
			formatBytes(float64(shard.DiskBytes)))
	}
	writeTenants(columns, u.KeyColumns, u.Tenants)
	for _, relief := range u.Reliefs {
		if fmt.Fprintf(columns, "\n%s\n", relief.Reason); relief.Command != "" {
			fmt.Fprintf(columns, "To relieve it: %s\n", relief.Command)
		}
	}
	return columns.Flush()
}

func writeTenants(writer io.Writer, keyColumns []string, tenants []TenantEstimate) {
	if len(tenants) > 0 {
		fmt.Fprintf(writer, "\nHEAVIEST %s\tSIZE\tWRITES\tPLACEMENT\n", keyColumns[0])
	}
	for _, tenant := range tenants {
		shards := tenant.Shards[0]
		if len(tenant.Shards) > 1 {
			shards = fmt.Sprintf("split over %d shards", len(tenant.Shards))
		}
		fmt.Fprintf(writer, "%s\t%s\t%s\t%s\n", QuoteLabel(tenant.Value), formatBytes(float64(tenant.Bytes)),
			formatWrites(tenant.WritesPerSecond), shards)
	}
}

// writeShards lists the busiest new shards.
func (p *Plan) writeShards(writer io.Writer) {
	shards := slices.SortedStableFunc(slices.Values(p.After), func(left, right ShardEstimate) int {
		return cmp.Compare(right.WritesPerSecond, left.WritesPerSecond)
	})
	fmt.Fprintln(writer, "\nNEW SHARD\tSIZE\tWRITES\tRANGES")
	for _, shard := range shards[:min(len(shards), maxShardRowCount)] {
		fmt.Fprintf(writer, "%s\t%s\t%s\t%d\n", shard.Shard, formatBytes(float64(shard.Bytes)), formatWrites(shard.WritesPerSecond),
			p.Target.GetShardRanges(shard.Shard).CountRanges())
	}
	writeOmittedCount(writer, len(shards), "less busy shards")
}

func formatWrites(rate float64) string { return fmt.Sprintf("%.0f/s", rate) }

func formatBytes(byteCount float64) string { return humanize.Bytes(uint64(byteCount)) }
