package attach

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestKnownPosition_IsAheadOf(t *testing.T) {
	history := walHistory{positions: map[string]knownPosition{}}
	group := &shardmap.Group{Name: "shard1_000", Attachment: &shardmap.Attachment{Incarnation: "first"}}
	history.recordProbe(group, &probe{Timeline: 1, Incarnation: "first", FlushedWALBytes: 500})
	history.recordProbe(group, &probe{Timeline: 1, Incarnation: "first", FlushedWALBytes: walPageBytes})
	position := history.getPosition(group.Name)
	require.True(t, position.isAheadOf(&probe{Timeline: 1, Incarnation: "first", FlushedWALBytes: 400}))
	require.False(t, position.isAheadOf(&probe{Timeline: 1, Incarnation: "first", FlushedWALBytes: 500}), "a recovery discards a partial record")
	require.False(t, position.isAheadOf(&probe{Timeline: 1, Incarnation: "second", FlushedWALBytes: 400}), "lacksWAL checks a restart")
	require.False(t, position.isAheadOf(&probe{Incarnation: "first"}), "a standby has no flush position")
}
