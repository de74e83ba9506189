package throttle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/model/throttle"
)

func TestFailoverWatch_IsFailingOver(t *testing.T) {
	t.Parallel()
	var watch throttle.FailoverWatch
	now := time.Now()
	watch.RecordGroups(now, map[string]*shardmap.Group{"a": {Term: 5}})
	watch.RecordGroups(now, map[string]*shardmap.Group{"a": {Term: 5}, "b": {Term: 1}})
	require.False(t, watch.IsFailingOver(now), "a new group is not a failover")

	electing := map[string]*shardmap.Group{"a": {Term: 5}, "b": {Term: 2, Election: &shardmap.Election{}}}
	watch.RecordGroups(now, electing)
	require.True(t, watch.IsFailingOver(now.Add(throttle.FailoverDuration/2)))

	now = now.Add(throttle.FailoverDuration)
	watch.RecordGroups(now, electing)
	require.False(t, watch.IsFailingOver(now), "an election that cannot finish must not hold the other shards")
}
