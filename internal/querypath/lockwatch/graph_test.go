package lockwatch

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/shard/lockprobe"
)

// edge allows literals without field names.
type edge lockprobe.Edge

func TestWaitGraph_IsVictim(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		edges           map[string][]edge
		expectedVictims []uint32
	}{
		"two transactions":         {map[string][]edge{"a": {{10, 1, 20, 2}}, "b": {{21, 2, 11, 1}}}, []uint32{2}},
		"a chain":                  {map[string][]edge{"a": {{10, 1, 20, 2}}, "b": {{21, 2, 31, 3}}}, []uint32{}},
		"a waiter outside a cycle": {map[string][]edge{"a": {{10, 1, 20, 2}, {30, 3, 20, 2}}, "b": {{21, 2, 11, 1}}}, []uint32{2}},
		"an unpublished backend":   {map[string][]edge{"a": {{10, 1, 90, 0}, {90, 0, 20, 2}}, "b": {{21, 2, 11, 1}}}, []uint32{2}},
		"one ID on two shards":     {map[string][]edge{"a": {{10, 1, 90, 0}}, "b": {{90, 0, 11, 1}}}, []uint32{}},
	} {
		graph := waitGraph{}
		for shard, edges := range testCase.edges {
			for _, next := range edges {
				graph.addEdges(shard, []lockprobe.Edge{lockprobe.Edge(next)})
			}
		}
		victims := slices.DeleteFunc([]uint32{1, 2, 3}, func(label uint32) bool { return !graph.isVictim(label) })
		require.Equal(t, testCase.expectedVictims, victims, name)
	}
}
