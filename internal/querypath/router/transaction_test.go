package router_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

// The limit of 1,000 commands before the first write shows whether a repeated command takes further memory.
func TestRun_ReplaysOnlyTheCommandsThatAreInEffect(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{})
	conn := c.openConnection()
	executeSQL(t, conn, "BEGIN; SET LOCAL datestyle = German; SET LOCAL datestyle = YMD")
	executeSQL(t, conn,
		strings.Repeat("SET LOCAL work_mem = '5MB'; SAVEPOINT a; SET CONSTRAINTS ALL IMMEDIATE; SET LOCAL work_mem = '6MB'; RELEASE a;", 1001))
	executeSQL(t, conn, "SAVEPOINT b; SET LOCAL work_mem = '7MB'")
	insertOnEachShard := func() (bodies []string) {
		for shardIndex := range 2 {
			bodies = append(bodies, queryColumn[string](t, conn, `INSERT INTO items (id, customer_id, tenant_id, body)
				VALUES (1, $1, 1, current_setting('work_mem') || ' ' || current_setting('datestyle')) RETURNING body`, c.findCustomer(shardIndex))...)
		}
		return bodies
	}
	require.Equal(t, []string{"7MB German, YMD", "7MB German, YMD"}, insertOnEachShard())
	executeSQL(t, conn, "ROLLBACK TO b")
	require.Equal(t, []string{"6MB German, YMD", "6MB German, YMD"}, insertOnEachShard())
}
