package verify

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// maxListedRowCount bounds the rows that are named for each table.
const maxListedRowCount = 16

// Findings has the differences between the layouts, by the quoted name of their table.
type Findings map[string]*TableFindings

// TableFindings describes the differences of one table.
type TableFindings struct {
	// Ranges has each range that differs. It is empty for a reference table, which concerns all.
	Ranges []int `json:"ranges"`
	// UnmatchedRanges has those of Ranges for which it is not proven that the follower only lacks rows.
	UnmatchedRanges []int `json:"unmatched_ranges,omitempty"`
	// Rows describes up to maxListedRowCount of the rows that differ.
	Rows []string `json:"rows"`
}

// AddDifferences records that table differs in ranges and rows.
func (f Findings) AddDifferences(table string, ranges []int, rows ...string) {
	if f[table] == nil {
		f[table] = &TableFindings{}
	}
	found := f[table]
	found.Ranges = slices.Compact(slices.Sorted(slices.Values(append(found.Ranges, ranges...))))
	found.Rows = append(found.Rows, rows[:min(len(rows), maxListedRowCount-len(found.Rows))]...)
}

// addUnmatchedRanges follows AddDifferences for table and ranges.
func (f Findings) addUnmatchedRanges(table string, ranges ...int) {
	found := f[table]
	for _, rangeIndex := range ranges {
		if index, isKnown := slices.BinarySearch(found.UnmatchedRanges, rangeIndex); !isKnown {
			found.UnmatchedRanges = slices.Insert(found.UnmatchedRanges, index, rangeIndex)
		}
	}
}

// ListUnmatchedRanges returns the ranges of layout that are among the UnmatchedRanges of any table.
func (f Findings) ListUnmatchedRanges(layout *shardmap.Layout) shardmap.RangeSet {
	var ranges []int
	for _, found := range f {
		ranges = append(ranges, found.UnmatchedRanges...)
	}
	return shardmap.NewRangeSet(layout.CountRanges(), ranges...)
}

// AddEncoded adds the Findings whose JSON is encoded, which may be empty.
func (f Findings) AddEncoded(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	var decoded Findings
	err := json.Unmarshal(encoded, &decoded)
	for table, found := range decoded {
		f.AddDifferences(table, found.Ranges, found.Rows...)
		f.addUnmatchedRanges(table, found.UnmatchedRanges...)
	}
	return err
}

// isSaturated reports whether another difference of table in the range at rangeIndex would add nothing.
func (f Findings) isSaturated(table string, rangeIndex int) bool {
	if found := f[table]; found != nil && len(found.Rows) == maxListedRowCount {
		_, isKnown := slices.BinarySearch(found.Ranges, rangeIndex)
		return isKnown
	}
	return false
}

// ListRanges returns the ranges of layout that differ in any table.
func (f Findings) ListRanges(layout *shardmap.Layout) shardmap.RangeSet {
	var ranges []int
	for _, found := range f {
		if ranges = append(ranges, found.Ranges...); len(found.Ranges) == 0 {
			ranges = layout.ListAllRanges()
		}
	}
	return shardmap.NewRangeSet(layout.CountRanges(), ranges...)
}

func (f Findings) String() string {
	var text strings.Builder
	text.WriteString("verification failed: the layouts differ")
	for _, table := range slices.Sorted(maps.Keys(f)) {
		fmt.Fprintf(&text, "\ntable %s", table)
		if rangeCount := len(f[table].Ranges); rangeCount > 0 {
			fmt.Fprintf(&text, " (%d ranges)", rangeCount)
		}
		for _, row := range f[table].Rows {
			text.WriteString("\n  " + row)
		}
		if len(f[table].Rows) == maxListedRowCount {
			fmt.Fprintf(&text, "\n  these are the first %d; after their repair, `pgrekey reshard verify` lists any further rows", maxListedRowCount)
		}
	}
	return text.String()
}

// The values of difference.leftName and rightName, unless it is in a reference table.
const oldLayoutName, newLayoutName = "the old layout", "the new layout"

// total is the row count and checksum of a group of rows, and the last shard that has some of them.
type total struct {
	rowCount int64
	checksum uint64
	shard    string
}

func (t total) isEqual(other total) bool {
	return t.rowCount == other.rowCount && t.checksum == other.checksum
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
