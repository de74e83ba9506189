package replicastep_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/replicastep"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestComputeFirstTimeline(t *testing.T) {
	t.Parallel()
	for expected, shard := range map[uint32]string{
		0x00000001: shardmap.FormatShardName(1, 0),
		0x04080001: shardmap.FormatShardName(2, 8),
		0x7FFF0001: shardmap.FormatShardName(32, shardmap.MaxShardCount-1),
		0x000A0001: shardmap.FormatShardName(33, 10),
	} {
		require.Equal(t, expected, replicastep.ComputeFirstTimeline(shard), shard)
	}
}

func TestChooseInheritedSegments(t *testing.T) {
	t.Parallel()
	expected := map[string]bool{
		"000000010000000000000003": false, // Archived.
		"000000010000000000000004": true,
		"000000010000000000000005": false, // Ends at the start of timeline 2.
		"000000010000000000000009": false, // Recycled.
		"000000020000000000000005": true,
		"000000020000000000000006": false, // The fork.
		"000000020000000000000007": false,
	}
	fileNames := append(slices.Sorted(maps.Keys(expected)), "00000003.history", "archive_status")
	bounds := replicastep.ArchiveBounds{FirstPending: "000000010000000000000004", Fork: "000000020000000000000006"}
	require.Equal(t, expected, replicastep.ChooseInheritedSegments(fileNames, bounds))

	bounds.FirstPending, expected["000000010000000000000003"] = "", true
	require.Equal(t, expected, replicastep.ChooseInheritedSegments(fileNames, bounds))
}
