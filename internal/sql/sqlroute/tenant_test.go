package sqlroute_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/keyspace"
	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

func TestPlan_Route_ComputesTenant(t *testing.T) {
	t.Parallel()
	const unknown = uint64(1)
	oldTenant, newTenant := keyspace.HashInteger(7), keyspace.HashBytes([]byte("t1"))
	// Each statement has its tenant without a move, and during one.
	for sql, expected := range map[string][2]uint64{
		"SELECT 1":               {unknown, unknown},
		"SELECT * FROM invoices": {unknown, unknown},
		"SELECT * FROM invoices WHERE customer_id IN (7, 8)":                                      {unknown, unknown},
		"SELECT * FROM invoices WHERE customer_id = 7":                                            {oldTenant, oldTenant},
		"SELECT * FROM invoices WHERE tenant_id = 't1' AND account_id IN (1, 2)":                  {unknown, newTenant},
		"INSERT INTO invoices (customer_id, tenant_id, account_id) VALUES (7,'t1',1), (8,'t2',1)": {oldTenant, newTenant},
	} {
		for index, state := range []moveState{stateNoMove, stateHalfMoved} {
			shardMap, route := createMap(t, listTestTables(), state), sqlroute.Route{}
			plan, err := sqlroute.NewPlanner().GetPlan(shardMap, defaultSearchPath, sql)
			require.NoError(t, err)
			require.NoError(t, plan.Route(shardMap, &sqlroute.Request{}, &route))
			require.Equal(t, expected[index], route.Tenant, "%s: %s", state, sql)
		}
	}
}
