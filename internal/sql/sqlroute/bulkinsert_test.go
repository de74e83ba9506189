package sqlroute_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

// A comment makes the statement long enough to be planned by shapes. That must change neither its validity nor the shard of a row.
func FuzzPlanner_GetPlan_BulkInsert(f *testing.F) {
	for _, rows := range []string{
		"(1, 't1', 1), (-2, 't2', 2), (3, 'it''s', NULL), (4, E'a\\\\b', '4'), (5::bigint, 't5'::text, 5), (6.0, 't', 6) RETURNING id, 7",
		"(1, 't1', 1), /* ), */ (2, $$t$$, DEFAULT), (3, 't' -- continued\n'3', - 3) ON CONFLICT DO NOTHING",
		"(1, 't', 1), (2, 't', 1), (3, 't', 1 + 1)", "(1, 't', 1), (2, 't', 1), (3, 't', 1", "(1, 't', 1), (2, 't', 1), (3, 't', 1) LIMIT 1",
		"(1, 't', 1), (2, 't', 1), (3, 't', 1),", "(1, 't', 1), (2, 't', 1), (3, 't', $1)", "(1, 't', 1), (2, 't', 1); SELECT 1",
	} {
		f.Add(rows)
	}
	shardMap := createMap(f, listTestTables(), stateHalfMoved)
	f.Fuzz(func(t *testing.T, rows string) {
		sql := "INSERT INTO lines (customer_id, tenant_id, account_id) VALUES " + rows
		expected, expectedErr := routeStatement(shardMap, sql, sqlroute.Request{})
		actual, err := routeStatement(shardMap, "/*"+strings.Repeat(" ", 5000)+"*/"+sql, sqlroute.Request{})
		if expectedErr != nil && strings.Contains(rows, `\`) {
			t.Skip("a shard reports an invalid escape")
		}
		require.Equal(t, expectedErr == nil, err == nil, "%v, %v", expectedErr, err)
		if err != nil {
			return
		}
		require.Len(t, actual.Targets, len(expected.Targets))
		for index, target := range expected.Targets {
			require.Equal(t, target.Destination, actual.Targets[index].Destination)
			if len(expected.Targets) > 1 {
				require.Equal(t, expected.RowTargets, actual.RowTargets)
				require.True(t, strings.HasSuffix(actual.Targets[index].SQL, target.SQL))
			}
		}
	})
}

func TestPlanner_GetPlan_LongList(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.installState(stateHalfMoved)
	cluster.planner = sqlroute.NewLimitedPlanner(64<<20, time.Minute)
	// Only the last items select rows, and the syntax tree of the whole list would exceed the budget.
	for _, format := range []string{"customer_id IN (%s 2, -3)", "customer_id IN (%s 2, 1 + 2, NULL, '4'::int)", "id NOT IN (%s 5)"} {
		sql := "SELECT id FROM invoices WHERE " + fmt.Sprintf(format, strings.Repeat("999,", 100_000))
		require.Nil(t, cluster.requireSameResult(t, execution{sql: sql}))
	}
}
