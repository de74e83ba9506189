package sizing_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/sizing"
)

const gibibyte = int64(1 << 30)

func TestMachine_ScalesWithItsResources(t *testing.T) {
	t.Parallel()
	for machine, expected := range map[sizing.Machine][3]int64{
		{MemoryBytes: 512 * gibibyte, DiskBytes: 8192 * gibibyte, InstanceCount: 1}: {64 * gibibyte, 3000, 64 * gibibyte},
		{MemoryBytes: 128 * gibibyte, DiskBytes: 1024 * gibibyte, InstanceCount: 4}: {4 * gibibyte, 1024, 16 * gibibyte},
		{MemoryBytes: 8 * gibibyte, DiskBytes: 100 * gibibyte, InstanceCount: 240}:  {16 << 20, 300, gibibyte},
	} {
		require.Equal(t, expected, [3]int64{machine.ComputeSharedBufferBytes(), machine.ComputeConnectionCount(), machine.ComputeMaxWALBytes()})
	}
}

func TestDivideRetention_GivesStalledSlotsTheDiskExceptItsReserve(t *testing.T) {
	t.Parallel()
	const diskBytes, reserveBytes, stepBytes = 4000 * gibibyte, 400 * gibibyte, gibibyte / 2
	for _, stalledCount := range []int{1, 3, 12} {
		usages, freeBytes, changeCount := make([]sizing.WALUsage, 12), 2000*gibibyte, 0
		for isSlotLost := false; !isSlotLost; {
			var promisedBytes int64
			for index, limit := range sizing.DivideRetention(freeBytes, diskBytes, 1, usages) {
				if index == 0 && limit != usages[0].RetentionBytes {
					changeCount++
				}
				usages[index].RetentionBytes = limit
				promisedBytes += limit - max(usages[index].UsedBytes, sizing.MinRetentionBytes)
			}
			require.LessOrEqual(t, promisedBytes, freeBytes-reserveBytes)
			for index := range stalledCount {
				usages[index].UsedBytes += stepBytes
				freeBytes -= stepBytes
				isSlotLost = isSlotLost || usages[index].UsedBytes > usages[index].RetentionBytes
			}
		}
		require.InEpsilon(t, reserveBytes, freeBytes, 0.05)
		require.Less(t, changeCount, 50, "reloads in up to 3,200 calls")
	}
}

func TestDivideRetention_ShrinksTheLargestUserOnAFullDisk(t *testing.T) {
	t.Parallel()
	usages := []sizing.WALUsage{{UsedBytes: 300 * gibibyte, RetentionBytes: 500 * gibibyte}, {RetentionBytes: 100 * gibibyte}}
	require.Equal(t, []int64{240 * gibibyte, sizing.MinRetentionBytes}, sizing.DivideRetention(40*gibibyte, 1000*gibibyte, 1, usages))
}
