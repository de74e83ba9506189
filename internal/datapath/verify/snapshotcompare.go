package verify

import (
	"maps"
	"slices"
	"strconv"

	"github.com/pgrekey/pgrekey/internal/cluster/moverpb"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// maxSearchedRangeCount bounds the ranges of a table in which the differing rows are searched.
const maxSearchedRangeCount = 16

func sumGroups(shards []string, responses []*moverpb.VerifyResponse) map[string]total {
	totals := map[string]total{}
	for shardIndex, response := range responses {
		for _, group := range response.GetGroups() {
			sum := totals[group.GetKey()]
			totals[group.GetKey()] = total{
				rowCount: sum.rowCount + group.GetRowCount(), checksum: sum.checksum + group.GetChecksum(), shard: shards[shardIndex],
			}
		}
	}
	return totals
}

func compareTotals(left, right map[string]total, leftName, rightName string) []difference {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(left)), maps.Keys(right))
	slices.Sort(keys)
	var differences []difference
	for _, key := range slices.Compact(keys) {
		if !left[key].isEqual(right[key]) {
			differences = append(differences, difference{key: key, left: left[key], right: right[key], leftName: leftName, rightName: rightName})
		}
	}
	return differences
}

// findDifferences compares the old layout with the new one or, for a reference table, the first shard with each other.
func (r *snapshotRun) findDifferences(tableIndex int, ranges shardmap.RangeSet, grouping moverpb.Scan_Grouping, buckets []string,
) ([]difference, error) {
	//nolint:gosec // A table index is small.
	scan := &moverpb.Scan{TableIndex: int32(tableIndex), Ranges: ranges, Grouping: grouping, Buckets: buckets}
	scan.KeyCondition = r.keyCondition
	responses, err := r.callShards(moverpb.VerifyRequest_STEP_SCAN, tableIndex, scan)
	if err != nil {
		return nil, err
	}
	sumShards := func(first, end int) map[string]total { return sumGroups(r.shards[first:end], responses[first:end]) }
	if !r.shardMap.Tables[tableIndex].IsReference {
		oldCount := len(r.shardMap.ListSources())
		return compareTotals(sumShards(0, oldCount), sumShards(oldCount, len(r.shards)), oldLayoutName, newLayoutName), nil
	}
	var differences []difference
	firstCopy := sumShards(0, 1)
	for shardIndex := 1; shardIndex < len(r.shards); shardIndex++ {
		differences = append(differences, compareTotals(firstCopy, sumShards(shardIndex, shardIndex+1), r.shards[0], r.shards[shardIndex])...)
	}
	return differences, nil
}

// compareTable adds the table to findings if it differs. It narrows the difference
// from ranges to buckets to rows, in the same snapshots.
func (r *snapshotRun) compareTable(tableIndex int, findings Findings) error {
	differences, err := r.findDifferences(tableIndex, r.shardMap.Move.Verification.Ranges, moverpb.Scan_GROUPING_RANGE, nil)
	if err != nil || len(differences) == 0 {
		return err
	}
	var ranges []int
	for _, differing := range differences {
		rangeIndex, err := strconv.Atoi(differing.key)
		if err != nil {
			return err
		}
		ranges = append(ranges, rangeIndex)
	}
	searched := shardmap.NewRangeSet(r.shardMap.Move.Target.CountRanges(), ranges[:min(len(ranges), maxSearchedRangeCount)]...)
	if differences, err = r.findDifferences(tableIndex, searched, moverpb.Scan_GROUPING_BUCKET, nil); err != nil {
		return err
	}
	if differences, err = r.findDifferences(tableIndex, searched, moverpb.Scan_GROUPING_ROW,
		listKeys(differences, maxListedRowCount)); err != nil {
		return err
	}
	table := &r.shardMap.Tables[tableIndex]
	if table.IsReference {
		ranges = nil
	}
	findings.AddDifferences(table.FormatName(), ranges)
	findings.addUnmatchedRanges(table.FormatName(), ranges...)
	for _, row := range differences {
		findings.AddDifferences(table.FormatName(), nil, row.describeRow())
	}
	return nil
}

func listKeys(differences []difference, maxCount int) []string {
	keys := make([]string, min(len(differences), maxCount))
	for index := range keys {
		keys[index] = differences[index].key
	}
	return keys
}
