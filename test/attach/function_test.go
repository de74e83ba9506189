package attach_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// The fence computes each function in SQL, so it refuses every row that a router sends elsewhere.
func TestAttach_RoutesAndMovesByEachKeyFunction(t *testing.T) {
	const rowCount = 60
	c := createCluster(t)
	sources := startShards(t, findNewInstallation(t), attachedDatabase, 2, 1)
	for _, source := range sources {
		source.createSchema(`CREATE TABLE settings (title text PRIMARY KEY);
			CREATE TABLE items (id bigint PRIMARY KEY, name text, token uuid NOT NULL, tenant_id integer NOT NULL)`)
		source.executeSQL(grantSQL)
	}
	sources[1].executeSQL("INSERT INTO settings VALUES ('unsharded')")
	tests := []struct{ key, rule string }{
		{"token", "function: partition_hash"},
		{"id", "function: range\nbounds: [-5, 10]\nbuckets: [0, 1, 0]"},
		{"name", "function: range\nbounds: [é3]"},
		{"token", "function: murmur3_signed\nbuckets: [0, 1, 1, 0, 1]"},
		{"id", "function: murmur3\nencoding: little_endian"},
		{"name", "function: crc32"},
	}
	for index, test := range tests {
		c.runCommands("cluster attach --routers 1 --replicas 1 --assume-unique items_pkey --file " +
			c.writeFile(sources, fmt.Sprintf("%sdefault_shard: 1\nkey: %s\n%s", waiver, test.key, test.rule)))
		router := c.connectRouter()
		var values []any
		for id := range rowCount {
			row := map[string]any{"id": id - rowCount/2, "name": fmt.Sprint("é", id), "token": fmt.Sprintf("%032x", id*7919)}
			executeSQL(t, router, "INSERT INTO items VALUES ($1, $2, $3, $4)", row["id"], row["name"], row["token"], id)
			require.Equal(t, []int{id}, queryColumn[int](t, router, "SELECT tenant_id FROM items WHERE "+test.key+" = $1", row[test.key]))
			values = append(values, row[test.key])
		}
		executeSQL(t, router, "INSERT INTO items VALUES (1000, NULL, $1, 0)", fmt.Sprintf("%032x", 1))
		require.Equal(t, []int{4},
			queryColumn[int](t, router, "SELECT count(*) FROM items WHERE "+test.key+" IN ($1, $2, $3, $4)", values[:4]...))
		require.Equal(t, []string{"unsharded"}, queryColumn[string](t, router, "SELECT title FROM settings"))
		if index == len(tests)-1 {
			c.runCommands("reshard run --shards 2 --key tenant_id --assume-unique all")
			executeSQL(t, router, "DELETE FROM items WHERE tenant_id = 1")
			c.runCommands("reshard abort")
			require.Equal(t, []int{rowCount}, queryColumn[int](t, router, "SELECT count(*) FROM items"))
		}
		c.runCommands("cluster detach --yes")
		for _, source := range sources {
			require.NotEmpty(t, queryColumn[int](t, source.connectDirectly(), "DELETE FROM items RETURNING tenant_id"), test.rule)
		}
	}
}
