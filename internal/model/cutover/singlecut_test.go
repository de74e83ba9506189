package cutover_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/cutover"
	"github.com/pgrekey/pgrekey/internal/model/keyspace"
)

func (c *cluster) HasWriters(context.Context, string, []int) (bool, error) { return false, nil }

func TestRun_RefusesAPartialBatchOfASingleCut(t *testing.T) {
	c := newCluster()
	move := c.shardMap.Move
	move.Target.LowerBounds, move.Target.RangeShards = []keyspace.ID{keyspace.FullInterval.First, 0}, make([]int, 2)
	move.SingleCutReasons = []string{"a trigger"}
	for _, isRollback := range []bool{false, true} {
		_, err := cutover.Run(t.Context(), c, cutover.Batch{LayoutID: 2, Ranges: []int{0}, IsRollback: isRollback})
		require.ErrorContains(t, err, "must cut all ranges at once")

		var scheduler cutover.Scheduler
		require.Empty(t, scheduler.ChooseBatch(c.shardMap.Move, isRollback, 1).Ranges, "with a blocked range")
		batch := scheduler.ChooseBatch(c.shardMap.Move, isRollback)
		require.Equal(t, []int{0, 1}, batch.Ranges)
		_, err = cutover.Run(t.Context(), c, batch)
		require.NoError(t, err)
		c.requireOneHome(t)
	}
}
