package pool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestComputeWarmCount(t *testing.T) {
	t.Parallel()
	gradual, single := &shardmap.Move{}, &shardmap.Move{SingleCutReasons: []string{"a trigger"}}
	for name, test := range map[string]struct {
		move          *shardmap.Move
		meanUsedCount float64
		expectedCount int
	}{
		"gradual cuts, light load": {gradual, 3, 3},
		"gradual cuts, heavy load": {gradual, 128, 9},
		"single cut, idle role":    {single, 0, 3},
		"single cut, light load":   {single, 3, 12},
		"single cut, heavy load":   {single, 128, 16},
	} {
		require.Equal(t, test.expectedCount, computeWarmCount(test.move, test.meanUsedCount, 64), name)
	}
}
