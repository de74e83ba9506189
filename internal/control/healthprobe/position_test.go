package healthprobe

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cluster/health"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestPositionRecorder_ListRewoundShards(t *testing.T) {
	earlier, later := shardmap.WALPosition{Timeline: 1, LSN: 100}, shardmap.WALPosition{Timeline: 1, LSN: 200}
	recorder := positionRecorder{
		stored:    health.FlushPositions{"rewound": later, "repaired": later, "growing": earlier},
		probed:    health.FlushPositions{"rewound": earlier, "repaired": earlier, "growing": later},
		repairIDs: map[string]int64{"rewound": 0, "repaired": 0, "growing": 0},
	}
	groups := map[string]*shardmap.Group{"rewound": {}, "repaired": {Restore: shardmap.Restore{RepairID: 1}}, "growing": {}}
	require.Equal(t, []string{"rewound"}, recorder.listRewoundShards(&shardmap.State{Groups: groups}))
}
