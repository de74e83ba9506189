package preflight

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/pgrekey/pgrekey/internal/catalog"
)

// WriteText writes a summary of the plan for an operator. The JSON form has every shard and range.
func (p *Plan) WriteText(writer io.Writer) error {
	var text bytes.Buffer
	fmt.Fprintf(&text, "Move %d shards by (%s) to %d shards by (%s), in %d ranges.\n",
		len(p.Before), strings.Join(p.CurrentKeyColumns, ", "), len(p.After), strings.Join(p.Target.KeyColumns, ", "), p.Target.CountRanges())
	fmt.Fprintf(&text, "About %s in %s rows will be copied.\n", formatBytes(float64(p.EstimatedBytes)), humanize.Comma(p.EstimatedRows))
	if p.EstimatedSeconds > 0 {
		fmt.Fprintf(&text, "The move takes roughly %s, if the disks keep up.\n", time.Duration(p.EstimatedSeconds)*time.Second)
	}
	if p.EstimatedDiskBytes > 0 {
		fmt.Fprintf(&text, "The new replicas need up to %s of disk in all.\n", formatBytes(float64(p.EstimatedDiskBytes)))
	}
	if p.SplitTenantCount > 0 {
		fmt.Fprintf(&text, "Values of %s that are split over several ranges: %d.\n", p.Target.KeyColumns[0], p.SplitTenantCount)
	}

	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(columns, "\nTABLE\tPLACEMENT")
	for _, table := range p.Tables {
		if table.Root == "" {
			fmt.Fprintf(columns, "%s\t%s\n", table.FormatName(), p.formatPlacement(table))
		}
	}
	fmt.Fprintln(columns, "\nPER SHARD\tMEAN\tMAXIMUM\tMAXIMUM/MEAN\tSHARD")
	getBytes := func(shard ShardEstimate) float64 { return float64(shard.Bytes) }
	writeBalance(columns, "size before", p.Before, getBytes, formatBytes)
	writeBalance(columns, "size after", p.After, getBytes, formatBytes)
	getWrites := func(shard ShardEstimate) float64 { return shard.WritesPerSecond }
	formatWrites := func(rate float64) string { return fmt.Sprintf("%.0f/s", rate) }
	writeBalance(columns, "writes before", p.Before, getWrites, formatWrites)
	writeBalance(columns, "writes after", p.After, getWrites, formatWrites)
	if err := columns.Flush(); err != nil {
		return err
	}

	fmt.Fprintln(&text, "These figures come from samples. The real maximum after the move will be higher, especially for writes.")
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
		return "all rows on " + p.Target.Shards[p.Target.FindShardIndex(key.ComputeID(nil))]
	}
	var names []string
	for _, column := range key.Columns {
		names = append(names, column.Name)
	}
	return "by (" + strings.Join(names, ", ") + ")"
}

// writeBalance writes one tab-separated row with the mean and the maximum of getValue over shards.
func writeBalance(writer io.Writer, label string, shards []ShardEstimate, getValue func(ShardEstimate) float64, formatValue func(float64) string) {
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
	fmt.Fprintf(writer, "%s\t%s\t%s\t%.2f\t%s\n", label, formatValue(mean), formatValue(getValue(largest)), getValue(largest)/mean, largest.Shard)
}

func formatBytes(byteCount float64) string { return humanize.Bytes(uint64(byteCount)) }
