package attach_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAttach_SuppliedValueKeepsEachShardInItsInterval(t *testing.T) {
	c := createCluster(t)
	shards := startShards(t, findOldInstallation(t), attachedDatabase, 2, 1)
	for index, s := range shards {
		s.createSchema(fmt.Sprintf(strings.Replace(eventSchema, "INCREMENT 2 START %d", "START %d000", 1), index+1))
		s.executeSQL(grantSQL)
	}
	c.runCommands("cluster attach --routers 1 --file " + c.writeFile(shards, eventRule+waiver))
	router := c.connectRouter()
	executeSQL(t, router, "INSERT INTO events VALUES (2500, 3, 1, 'supplied')")
	require.Equal(t, []int{1200}, queryColumn[int](t, router, insertEvent+" RETURNING id", 3, 1, "on the first shard"))
	require.Equal(t, []int{2501}, queryColumn[int](t, router, insertEvent+" RETURNING id", 1, 1, "on the second shard"))
}
