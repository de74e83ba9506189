package router_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRun_MoveRefusesValuesThatNoShardCouldRead(t *testing.T) {
	t.Parallel()
	c := startClusterWithSchema(t, 1, targetShardCount, router.Options{}, `CREATE DOMAIN second AS timestamptz(0);
		CREATE TABLE alarms (customer_id bigint, tenant_id bigint, zoned timetz, rounded timestamp(0), exact second, list timetz[])`)
	c.startMove()
	conn := c.openConnection()
	executeSQL(t, conn, "INSERT INTO alarms VALUES (1, 1, '24:00-15:59:59', 'infinity', '294276-12-31 23:59:59Z', '{NULL}')")
	const zoned, last = "timetz '12:00Z' AT TIME ZONE interval '16 hours'", "'294276-12-31 23:59:59.9Z'"
	for _, assignment := range []string{"zoned = " + zoned, "list[2] = " + zoned, "rounded = " + last, "exact = " + last} {
		err := tryExecute(t, conn, "UPDATE alarms SET "+assignment)
		require.ErrorContains(t, err, "a move cannot copy", assignment)
		require.Equal(t, "0A000", postgres.GetSQLState(err))
	}
}
