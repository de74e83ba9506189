package digest

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestComparison_ListUnmatched(t *testing.T) {
	t.Parallel()
	owner, follower, changed :=
		Digest{Kind: KindOwner, RowHash: 5}, Digest{Kind: KindFollower, RowHash: 5, TupleID: 9}, Digest{Kind: KindChange}
	for name, test := range map[string]struct {
		digests        []Digest
		unmatchedCount int
	}{
		"equal":                 {[]Digest{owner, follower}, 0},
		"equal and changed":     {[]Digest{changed, owner, follower}, 0},
		"scanned twice":         {[]Digest{owner, follower, owner, follower}, 0},
		"missing":               {[]Digest{owner}, 1},
		"extra":                 {[]Digest{follower}, 1},
		"missed by both scans":  {[]Digest{changed}, 1},
		"different":             {[]Digest{owner, {Kind: KindFollower, RowHash: 6}}, 1},
		"duplicated":            {[]Digest{owner, follower, {Kind: KindFollower, RowHash: 5, TupleID: 10}}, 1},
		"changed between scans": {[]Digest{owner, follower, {Kind: KindOwner, RowHash: 6}}, 1},
	} {
		comparison := NewComparison(0)
		for _, next := range test.digests {
			comparison.AddDigest(next)
		}
		require.Len(t, comparison.ListUnmatched(), test.unmatchedCount, name)
	}
}

func TestComparison_ListUnmatched_HasTheAddressOfEachScannedRow(t *testing.T) {
	t.Parallel()
	lastBlock, parked := DecodeTupleID([]byte{255, 255, 255, 254, 4, 0}, false), DecodeTupleID([]byte{0, 0, 0, 0, 0, 1}, true)
	var batch []byte
	for _, next := range []Digest{{TupleID: lastBlock}, {TupleID: 1}, {TupleID: 1}, {Kind: KindFollower, TupleID: parked}} {
		batch = next.AppendTo(batch)
	}
	comparison := NewComparison(0)
	require.NoError(t, VisitBatch(batch, comparison.AddDigest))
	require.Equal(t, [2][]TupleID{{1, lastBlock}, {parked}}, comparison.ListUnmatched()[0].TupleIDs)
	require.Equal(t, "(4294967294,1024)", lastBlock.FormatCTID())
	require.Equal(t, "(0,1)", parked.FormatCTID())
	require.True(t, parked.IsParked())
}

func TestPlan_FindsWhatOneComparisonFindsInBoundedSteps(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		maxBytes, whole := rapid.Int64Range(60, 2000).Draw(t, "maxBytes"), NewComparison(0)
		plan, stored := Plan{}, map[Interval][][]byte{}
		storeParts := func(interval Interval, parts *Partitioner) {
			plan.RecordPartitioning(interval, parts)
			for partIndex, batch := range parts.Batches {
				if part := parts.getInterval(partIndex); len(batch) > 0 {
					stored[part] = append(stored[part], batch)
				}
			}
		}
		for _, kind := range []Kind{KindOwner, KindFollower, KindChange} {
			parts := NewInitialPartitioner()
			for id := range rapid.IntRange(0, 400).Draw(t, "rowCount") {
				next := Digest{Kind: kind, Identity: fmt.Append(nil, id), RowHash: uint64(id % (7 + int(kind)))}
				whole.AddDigest(next)
				parts.AddDigest(next)
			}
			storeParts(Interval{End: EndOfHashes}, parts)
		}
		var unmatched []UnmatchedRow
		for step := (Step{}); step.PartCount > 0 || step.Interval.End < EndOfHashes; {
			if step = plan.ChooseStep(maxBytes); step.PartCount > 0 {
				parts := NewPartitioner(step.Interval, step.PartCount)
				require.NoError(t, VisitBatch(stored[step.Interval][0], parts.AddDigest))
				stored[step.Interval] = stored[step.Interval][1:]
				storeParts(step.Interval, parts)
				continue
			}
			var batches []byte
			maps.DeleteFunc(stored, func(interval Interval, part [][]byte) bool {
				if interval.End <= step.Interval.End {
					batches = append(batches, slices.Concat(part...)...)
				}
				return interval.End <= step.Interval.End
			})
			require.LessOrEqual(t, int64(len(batches)), maxBytes)
			comparison := NewComparison(step.ByteCount)
			require.NoError(t, VisitBatch(batches, comparison.AddDigest))
			unmatched = append(unmatched, comparison.ListUnmatched()...)
			plan.RecordComparison(step.Interval.End)
		}
		require.ElementsMatch(t, whole.ListUnmatched(), unmatched)
	})
}

func TestPlan_TakeComparisons(t *testing.T) {
	t.Parallel()
	plan := Plan{{0, 8}: 6, {8, 16}: 3, {16, 24}: 6, {24, 32}: 6, {32, 40}: 11}
	require.Equal(t, []Step{{Interval: Interval{End: 16}, ByteCount: 9}, {Interval: Interval{End: 24}, ByteCount: 6}},
		plan.TakeComparisons(10, 2))
	require.Equal(t, []Step{{Interval: Interval{End: 32}, ByteCount: 6}}, plan.TakeComparisons(10, 2))
	require.Empty(t, plan.TakeComparisons(10, 2))
	require.Equal(t, []Step{{Interval: Interval{End: EndOfHashes}, ByteCount: 11}}, plan.TakeComparisons(11, 2))
}

func FuzzVisitBatch(f *testing.F) {
	f.Add((&Digest{Kind: KindFollower, Identity: []byte("row"), RowHash: 1, TupleID: 2}).AppendTo(nil))
	f.Fuzz(func(t *testing.T, batch []byte) {
		_ = VisitBatch(batch, func(decoded Digest) {
			require.NoError(t, VisitBatch(decoded.AppendTo(nil), func(again Digest) { require.Equal(t, decoded, again) }))
		})
	})
}
