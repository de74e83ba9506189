package attach_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Shard 0 has two buckets of the application's key function, and the ranges of its successors follow them.
func TestMove_SplitsOneAttachedShard(t *testing.T) {
	c := createCluster(t)
	sources, targets := startEventShards(t), startEmptyShards(t, attachedDatabase)
	c.runCommands("cluster attach --routers 1 --replicas 1 --file "+c.writeFile(sources, eventRule+waiver), "cluster status --usage")
	targetFlags := " --allow-asynchronous-failover --targets " + c.writeFile(targets, "")
	c.requireRefusal("reshard plan --source-shards shard1_000 --shards 2", "the shards are attached")
	c.requireRefusal("reshard plan --add-shards 1 --allow-asynchronous-failover --targets "+c.writeFile(targets[:1], ""),
		"publishes the deletes")

	direct, stopWriter := sources[1].connectDirectly(), startWriter(t, c.connectRouter())
	c.runCommands("reshard run --source-shards shard1_000" + targetFlags)
	executeSQL(t, direct, insertEvent, 1, 1, "after the cut")
	c.runCommands("reshard rollback", "reshard cutover", "reshard retire --yes")
	executeSQL(t, direct, insertEvent, 1, 1, "after the move")
	rowCount := 300 + 2 + len(stopWriter())/2

	shards := []*shard{targets[0], targets[1], sources[1]}
	c.runCommands("cluster attach --file " + c.writeFile(shards, waiver))
	router := c.connectRouter()
	require.Len(t, queryColumn[int](t, router, "SELECT DISTINCT id FROM events"), rowCount)
	require.Equal(t, []int{rowCount}, queryColumn[int](t, router, "SELECT count(*) FROM events"))
	var remainders []int
	for _, owner := range shards {
		remainders = append(remainders, queryColumn[int](t, owner.connectDirectly(), "SELECT DISTINCT customer_id % 3 FROM events")...)
	}
	require.ElementsMatch(t, []int{0, 1, 2}, remainders)
}
