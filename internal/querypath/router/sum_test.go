package router_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_MergedSumFollowsExtraFloatDigits(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, 0, router.Options{})
	conn := c.openConnection()
	for shardIndex := range 2 {
		executeSQL(t, conn, insertSQL, 1, c.findCustomer(shardIndex), 1)
	}
	queryText := func(sql string) [][][]byte {
		results, err := conn.PgConn().Exec(t.Context(), sql).ReadAll()
		require.NoError(t, err)
		return results[0].Rows
	}
	for _, digitCount := range []int{3, 1, 0, -3, -12, -15} {
		executeSQL(t, conn, fmt.Sprint("SET extra_float_digits = ", digitCount))
		for _, value := range []string{
			"0.30000000000000004", "-0", "50", "500", "499.9", "1234.5678", "5e13", "5e14", "1.23456789e-5", "0.00005", "1e300", "NaN", "-Infinity",
		} {
			// A shard formats the first result, and the router the second.
			require.Equal(t, queryText(fmt.Sprintf("SELECT 2 * '%s'::float8", value)),
				queryText(fmt.Sprintf("SELECT sum('%s'::float8) FROM items", value)),
				"%s with extra_float_digits %d", value, digitCount)
		}
	}
}
