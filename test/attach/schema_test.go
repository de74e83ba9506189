package attach_test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
)

// The source is the oldest version and has no superuser, and the targets are the newest.
func TestMove_EveryKindOfObjectAcrossVersions(t *testing.T) {
	c := createCluster(t)
	objects, err := os.ReadFile("../../internal/control/workflow/testdata/objects.sql")
	require.NoError(t, err)
	sources := startShards(t, findOldInstallation(t), attachedDatabase, 1, 1)
	source := sources[0]
	source.executeSQL("ALTER ROLE owner CREATEROLE")
	source.createSchema(string(objects))
	source.executeSQL("ALTER ROLE owner NOCREATEROLE", grantSQL)
	originalSchema := source.dumpSchema()
	c.runCommands("cluster attach --routers 1 --replicas 1 --file "+c.writeFile(sources,
		"key: customer_id\nfunction: modulo\ntable_keys: [tenants=owner_id]\n"+waiver),
		"reshard start --wait --shards 2 --key tenant_id --table-key tenants=id --table-key customers= --assume-unique all")

	router := c.connectRouter()
	for _, command := range []string{"reshard verify", "reshard cutover"} {
		c.runCommands(command)
		for _, table := range []string{"typed", "typed_keyless", "events"} {
			executeSQL(t, router, "UPDATE "+table+" SET total = total + 1 WHERE customer_id = 7 AND tenant_id = 2")
		}
		executeSQL(t, router, "UPDATE seats SET seat = 3 - seat WHERE customer_id = 7")
	}
	c.runCommands("reshard verify")
	for _, table := range []string{"typed", "typed_keyless", "events", "event_notes", "seats", "tenants"} {
		query := "SELECT t::text FROM public." + table + " AS t"
		var moved []string
		for _, target := range c.getStatus().ListShards(tempcluster.LayoutTarget) {
			moved = append(moved, queryColumn[string](t, openConnection(t, target.GetPrimary().DSN), query)...)
		}
		require.Equal(t, slices.Sorted(slices.Values(queryColumn[string](t, source.connectAsSuperuser(), query))),
			slices.Sorted(slices.Values(moved)), table)
	}
	c.runCommands("reshard abort", "cluster detach --yes")
	require.Equal(t, originalSchema, source.dumpSchema())
}
