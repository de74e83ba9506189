package sequence_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
	"github.com/pgrekey/pgrekey/internal/shard/sequence"
)

// skipLostValues does what the repair of the first shard does.
func (c *testCluster) skipLostValues(watermarks sequence.Watermarks, hasLoss bool) {
	ctx := c.t.Context()
	require.NoError(c.t, c.SeparateClasses(ctx, oldShards))
	bounds, err := c.ComputeLossBounds(ctx, oldShards, watermarks, map[string]bool{oldShards[0]: hasLoss})
	require.NoError(c.t, err)
	require.NoError(c.t, c.AdvanceShards(ctx, oldShards[:1], bounds))
}

// recordWatermarks returns nil if no watermark has risen.
func (c *testCluster) recordWatermarks() (watermarks sequence.Watermarks) {
	require.NoError(c.t, c.ObservePositions(c.t.Context(), oldShards))
	require.NoError(c.t, c.Recorder.StoreChanges(func(observed sequence.Watermarks) error {
		watermarks = observed
		return nil
	}))
	return watermarks
}

func TestCluster_RestoredShardSkipsLostValues(t *testing.T) {
	t.Parallel()
	server, options := postgrestest.StartServer(t), [3]string{"START 1", "START 100000001", "START 200000001"}
	for _, isInterleaved := range []bool{false, true} {
		t.Run(fmt.Sprint("values beyond the margin, interleaved ", isInterleaved), func(t *testing.T) {
			c := createCluster(t, server, options)
			if isInterleaved {
				c.prepareCut(oldShards, newShards)
			}
			c.Recorder = &sequence.WatermarkRecorder{}
			c.recordWatermarks()
			backupValue := c.drawValues(0, 10)
			require.Nil(t, c.recordWatermarks(), "a few values cause no write")
			c.drawValues(0, 300_000)
			watermarks := c.recordWatermarks()
			lostValue := c.drawValues(0, 50_000)
			executeSQL(t, c.clients[0], fmt.Sprintf("SELECT setval('ids', %d)", backupValue))
			c.skipLostValues(watermarks, true)
			nextValue := c.drawValues(0, 1)
			require.Greater(t, nextValue, lostValue)
			require.Less(t, nextValue, lostValue+1_000_000, "the shard stays in its interval")
		})
	}

	t.Run("a class that another shard has taken", func(t *testing.T) {
		c := createCluster(t, server, options)
		c.prepareCut(oldShards, newShards)
		c.drawValues(1, 1)
		executeSQL(t, c.admins[0], fmt.Sprintf("SELECT pgrekey.assign_sequence_class('public.ids', 'interleaved', %s, %s, NULL, '')",
			c.queryText(1, "SELECT seqincrement::text FROM pg_sequence WHERE seqrelid = 'ids'::regclass"),
			c.queryText(1, "SELECT (last_value % seqincrement)::text FROM ids, pg_sequence WHERE seqrelid = 'ids'::regclass")))
		issuedValue := c.drawValues(1, 1000)
		c.skipLostValues(nil, false)
		require.Greater(t, c.drawValues(0, 1), issuedValue)
		values := c.drawDuring(len(oldShards), func() {})
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(values))), len(values))
	})

	t.Run("a restart leaves no gap", func(t *testing.T) {
		c := createCluster(t, server, options)
		value := c.drawValues(0, 5)
		c.skipLostValues(sequence.Watermarks{c.Map.Sequences[0].Name: {oldShards[0]: 50_000}}, false)
		require.Equal(t, value+1, c.drawValues(0, 1))
	})
}
