package attach_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/test/harness"
)

// The administrator of attached shards is no superuser. test/upgrade has the cases on managed shards.
func TestUpgrade_OfAttachedShardsDuringAMove(t *testing.T) {
	t.Parallel()
	harness.RunForEachRelease(t, testAttachedUpgrade)
}

func testAttachedUpgrade(t *testing.T, release string) {
	c := createCluster(t)
	c.Cluster = c.WithBinary(harness.BuildRelease(t, release))
	sources, targets := startEventShards(t), startEmptyShards(t, attachedDatabase)
	originalSchema := sources[0].dumpSchema()
	c.runCommands("cluster attach --routers 1 --file "+c.writeFile(sources, eventRule+waiver),
		"reshard start --wait --key tenant_id --targets "+c.writeFile(targets, waiver), "reshard cutover --percent 50")
	insertEvents := func(note string) {
		router := c.connectRouter()
		for tenantID := range 20 {
			executeSQL(t, router, insertEvent, tenantID, tenantID, note)
		}
	}
	insertEvents("before the upgrade")
	c.Cluster = c.WithBinary(binaryPath)
	c.runCommands("cluster down", "cluster up")
	insertEvents("after the upgrade")
	c.runCommands("reshard cutover")
	insertEvents("after the cutover")
	c.runCommands("reshard abort")
	insertEvents("after the abort")
	require.Equal(t, []int{380}, queryColumn[int](t, c.connectRouter(), "SELECT count(*) FROM events"))
	require.Len(t, queryColumn[int](t, c.connectRouter(), "SELECT DISTINCT id FROM events"), 380)
	c.runCommands("cluster detach --yes")
	require.Equal(t, originalSchema, sources[0].dumpSchema())
}
