package sqlroute_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/sql/sqlroute"
)

func TestPlanner_GetPlan_NestingLimitIgnoresLabels(t *testing.T) {
	t.Parallel()
	shardMap := createMap(t, listTestTables(), stateNoMove)
	labels := []string{"AS as", "+ t.as", "case", "end", "AS case", "between", "and", "+ t.end"}
	for _, first := range labels {
		for _, last := range labels {
			chain := "SELECT 1, 2 " + first + strings.Repeat(" UNION SELECT 1, 2", 40) + " " + last + " UNION "
			_, err := routeStatement(shardMap, strings.Repeat(chain, 60)+"SELECT 1, 2", sqlroute.Request{})
			requireRefusal(t, err, "54001", "nested")
		}
	}
	for _, link := range []string{" + t.as BETWEEN 1 AND 2 IS NULL", " + CASE WHEN true THEN t.as END + (SELECT 1 case)"} {
		_, err := routeStatement(shardMap, "SELECT 1"+strings.Repeat(link, sqlroute.MaxNestingDepth), sqlroute.Request{})
		requireRefusal(t, err, "54001", "nested")
	}
}

func TestPlanner_GetPlan_CountsTheCopiesOfAnAssignmentSource(t *testing.T) {
	t.Parallel()
	shardMap, planner := createMap(t, listTestTables(), stateNoMove), sqlroute.NewLimitedPlanner(64<<20, time.Second)
	nested := "SELECT 1, 2"
	for range 16 {
		nested = fmt.Sprintf("WITH w AS (UPDATE invoices SET note = '', (id, total) = (%s)) SELECT 1, 2", nested)
	}
	wide := "UPDATE invoices SET (id" + strings.Repeat(", id", 500) + ") = ROW(total" + strings.Repeat(", total", 500) + ")"
	for _, sql := range []string{nested, wide} {
		_, err := planner.GetPlan(shardMap, defaultSearchPath, sql)
		requireRefusal(t, err, "54000", "")
	}
	_, err := planner.GetPlan(shardMap, defaultSearchPath,
		"UPDATE invoices SET (id, total) = (1, 2) WHERE true"+strings.Repeat(" OR (id, total) = (1, 2)", 1000))
	require.NoError(t, err)
}

func TestPlanner_GetPlan_LimitsTheColumnsOfAllStars(t *testing.T) {
	t.Parallel()
	sql := "WITH wide AS (SELECT 1" + strings.Repeat(", 1 a", 1500) + ") SELECT 1" + strings.Repeat(", EXISTS (TABLE wide)", 200)
	_, err := routeStatement(createMap(t, listTestTables(), stateNoMove), sql, sqlroute.Request{})
	requireRefusal(t, err, "54001", "columns")
}
