package maprestore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/model/maprestore"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestCopy_DescribeOmissions(t *testing.T) {
	current := &shardmap.Layout{ID: 2, Shards: []string{"shard2_000"}}
	serving := &shardmap.Group{Name: "shard2_000", LayoutID: 2}
	retired := &shardmap.Group{Name: "shard1_000", LayoutID: 1, Attachment: &shardmap.Attachment{SystemID: "1"}}
	lost := &shardmap.State{
		Map:    &shardmap.Map{Current: current, Roles: []auth.Role{{Name: "web", Password: "secret"}}},
		Groups: map[string]*shardmap.Group{serving.Name: serving, retired.Name: retired},
	}
	stored := maprestore.NewCopy(lost, lost.Map)
	require.Empty(t, stored.DescribeOmissions(lost))

	restored := &shardmap.State{Map: &shardmap.Map{Current: current}, Groups: map[string]*shardmap.Group{serving.Name: serving}}
	warnings := stored.DescribeOmissions(restored)
	require.Len(t, warnings, 2)
	require.Contains(t, warnings[0], `role "web": it can still log in`)
	require.Contains(t, warnings[1], retired.Name)

	serving.Attachment = &shardmap.Attachment{SystemID: "2"}
	require.Contains(t, stored.DescribeOmissions(restored)[0], "can no longer log in")
}
