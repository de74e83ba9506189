package attach

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestAssignAgents_PrefersTheMachineOfThePrimary(t *testing.T) {
	t.Parallel()
	state := &shardmap.State{Hosts: map[string]*shardmap.Host{"a": {Address: "db-a"}, "b": {Address: "db-b"}}}
	groups := []*shardmap.Group{
		{PrimaryIndex: 1, Attachment: &shardmap.Attachment{Addresses: []string{"db-a:5432", "db-b:5432"}}},
		{Attachment: &shardmap.Attachment{Addresses: []string{"DB-B:5433"}}},
		{Attachment: &shardmap.Attachment{Addresses: []string{"db-c:5432"}}},
	}
	assignAgents(state, groups)
	for index, expected := range []string{"b", "b", "a"} {
		require.Equal(t, expected, groups[index].Attachment.AgentHost, "group %d", index)
	}
}
