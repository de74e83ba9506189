package router_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_GatherRaisesOnlyErrorsOfEvaluatedSubqueries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 1, router.Options{})
	routed, direct, first, second := c.openConnection(), c.connectTo(c.servers[2].Address), c.findCustomer(0), c.findCustomer(1)
	insertion := buildQueries(
		fmt.Sprintf("INSERT INTO items (id, customer_id, tenant_id, total) VALUES (1, %d, 1, 5), (2, %d, 1, 0), (3, %[2]d, 1, 7)", first, second))
	require.Equal(t, runScript(t, direct, insertion), runScript(t, routed, insertion))
	const failingSQL, validSQL = "(SELECT 10 / total FROM items WHERE id = 2)", "(SELECT max(total) FROM items)"
	isDescription := func(line string) bool { return strings.HasPrefix(line, "RowDescription") } // It can precede an error.
	for _, prologue := range []string{"SELECT 1", "BEGIN; UPDATE items SET body = 'pinned'; SAVEPOINT a"} {
		for _, sql := range []string{
			"UPDATE items SET total = CASE WHEN total > 0 THEN " + validSQL + " ELSE " + failingSQL + " END WHERE id = 1 RETURNING total",
			"UPDATE items SET total = CASE WHEN total < 0 THEN " + validSQL + " ELSE " + failingSQL + " END WHERE id = 1 RETURNING total",
			"UPDATE items SET total = " + failingSQL + " WHERE id = 4",
			"UPDATE items SET total = coalesce(total, (SELECT total FROM items)) WHERE id = 1",
			"UPDATE items SET total = total WHERE id = 1 AND CASE WHEN total > 0 THEN true ELSE " + failingSQL + " > 0 END",
			"DELETE FROM items WHERE id = " + failingSQL,
			"SELECT coalesce(total, " + failingSQL + ") FROM items ORDER BY id",
			"SELECT id, " + failingSQL + " FROM items ORDER BY id",
			"SELECT count(*) FROM items JOIN items AS other ON other.id = items.total WHERE 10 / other.total > 0",
		} {
			messages := buildQueries(prologue, sql, "SELECT id, total, body FROM items ORDER BY id", "ROLLBACK")
			require.Equal(t, slices.DeleteFunc(runScript(t, direct, messages), isDescription),
				slices.DeleteFunc(runScript(t, routed, messages), isDescription), "%s; %s", prologue, sql)
		}
	}
}
