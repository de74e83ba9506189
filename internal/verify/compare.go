package verify

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/pgrekey/pgrekey/internal/mover/moverpb"
	"github.com/pgrekey/pgrekey/internal/shardmap"
)

// Limits of the search for the rows of a mismatch, per table.
const (
	maxSearchedRangeCount = 16
	maxListedRowCount     = 16
)

// MismatchError reports that the layouts differ.
type MismatchError struct {
	Tables []TableMismatch
}

// TableMismatch describes the differences of one table.
type TableMismatch struct {
	Table string
	// RangeCount is the number of ranges that differ, or 0 for a reference table.
	RangeCount int
	// Rows describes up to maxListedRowCount of the rows that differ.
	Rows []string
}

func (e *MismatchError) Error() string {
	var text strings.Builder
	text.WriteString("verification failed: the layouts differ")
	for _, table := range e.Tables {
		fmt.Fprintf(&text, "\ntable %s", table.Table)
		if table.RangeCount > 0 {
			fmt.Fprintf(&text, " (%d ranges)", table.RangeCount)
		}
		for _, row := range table.Rows {
			text.WriteString("\n  " + row)
		}
	}
	return text.String()
}

// total is the row count and checksum of a group of rows, and the last shard that has some of them.
type total struct {
	rowCount int64
	checksum uint64
	shard    string
}

// difference is a group whose totals on the two sides of a comparison are not equal.
type difference struct {
	key                 string
	left, right         total
	leftName, rightName string
}

func (d difference) describeRow() string {
	switch {
	case d.right.rowCount == 0:
		return fmt.Sprintf("row (%s) is on %s but missing from %s", d.key, d.left.shard, d.rightName)
	case d.left.rowCount == 0:
		return fmt.Sprintf("row (%s) is on %s but missing from %s", d.key, d.right.shard, d.leftName)
	case d.left.rowCount != d.right.rowCount:
		return fmt.Sprintf("row (%s) occurs %d times in %s and %d times in %s", d.key, d.left.rowCount, d.leftName, d.right.rowCount, d.rightName)
	}
	return fmt.Sprintf("row (%s) differs between %s and %s", d.key, d.left.shard, d.right.shard)
}

func sumGroups(shards []string, responses []*moverpb.VerifyResponse) map[string]total {
	totals := map[string]total{}
	for shardIndex, response := range responses {
		for _, group := range response.GetGroups() {
			sum := totals[group.GetKey()]
			totals[group.GetKey()] = total{rowCount: sum.rowCount + group.GetRowCount(), checksum: sum.checksum + group.GetChecksum(), shard: shards[shardIndex]}
		}
	}
	return totals
}

func compareTotals(left, right map[string]total, leftName, rightName string) []difference {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(left)), maps.Keys(right))
	slices.Sort(keys)
	var differences []difference
	for _, key := range slices.Compact(keys) {
		if left[key].rowCount != right[key].rowCount || left[key].checksum != right[key].checksum {
			differences = append(differences, difference{key: key, left: left[key], right: right[key], leftName: leftName, rightName: rightName})
		}
	}
	return differences
}

// findDifferences compares the old layout with the new one or, for a reference table, the first shard with each other.
func (v *verification) findDifferences(tableIndex int, ranges shardmap.RangeSet, grouping moverpb.Scan_Grouping, buckets []string) ([]difference, error) {
	responses, err := v.scanShards(tableIndex, ranges, grouping, buckets)
	if err != nil {
		return nil, err
	}
	sumShards := func(first, end int) map[string]total { return sumGroups(v.shards[first:end], responses[first:end]) }
	if !v.shardMap.Tables[tableIndex].IsReference {
		oldCount := len(v.shardMap.Current.Shards)
		return compareTotals(sumShards(0, oldCount), sumShards(oldCount, len(v.shards)), "the old layout", "the new layout"), nil
	}
	var differences []difference
	firstCopy := sumShards(0, 1)
	for shardIndex := 1; shardIndex < len(v.shards); shardIndex++ {
		differences = append(differences, compareTotals(firstCopy, sumShards(shardIndex, shardIndex+1), v.shards[0], v.shards[shardIndex])...)
	}
	return differences, nil
}

// compareTable adds the table to mismatch if it differs. It narrows the difference
// from ranges to buckets to rows, in the same snapshots.
func (v *verification) compareTable(tableIndex int, ranges shardmap.RangeSet, mismatch *MismatchError) error {
	differences, err := v.findDifferences(tableIndex, ranges, moverpb.Scan_GROUPING_RANGE, nil)
	if err != nil || len(differences) == 0 {
		return err
	}
	table := &v.shardMap.Tables[tableIndex]
	result := TableMismatch{Table: table.FormatName()}
	if !table.IsReference {
		result.RangeCount = len(differences)
	}
	searched := shardmap.NewRangeSet(v.shardMap.Move.Target.CountRanges())
	for _, key := range listKeys(differences, maxSearchedRangeCount) {
		rangeIndex, err := strconv.Atoi(key)
		if err != nil {
			return err
		}
		searched.Add(rangeIndex)
	}
	if differences, err = v.findDifferences(tableIndex, searched, moverpb.Scan_GROUPING_BUCKET, nil); err != nil {
		return err
	}
	if differences, err = v.findDifferences(tableIndex, searched, moverpb.Scan_GROUPING_ROW, listKeys(differences, maxListedRowCount)); err != nil {
		return err
	}
	for _, row := range differences[:min(len(differences), maxListedRowCount)] {
		result.Rows = append(result.Rows, row.describeRow())
	}
	mismatch.Tables = append(mismatch.Tables, result)
	return nil
}

func listKeys(differences []difference, maxCount int) []string {
	keys := make([]string, min(len(differences), maxCount))
	for index := range keys {
		keys[index] = differences[index].key
	}
	return keys
}
