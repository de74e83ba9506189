package preflight_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/schema/preflight"
	"github.com/pgrekey/pgrekey/internal/sql/shadow"
)

func TestPlan_CheckTraffic(t *testing.T) {
	t.Parallel()
	newTraffic := func() *shadow.Report {
		finding := shadow.Finding{
			Effect: shadow.EffectSpansShards, Statements: []string{"INSERT INTO t VALUES (?)"}, Count: 5, ShardCountBefore: 1,
		}
		return &shadow.Report{RouterCount: 1, StatementCount: 5, ObservedSeconds: 3600, Findings: []shadow.Finding{finding}}
	}
	plan := &preflight.Plan{}
	require.NoError(t, plan.CheckTraffic(newTraffic(), false))
	require.Empty(t, plan.Warnings)
	require.NoError(t, plan.CheckTraffic(&shadow.Report{}, false))
	require.Contains(t, plan.Warnings[0], "no router answered")

	require.ErrorContains(t, (&preflight.Plan{LacksPreparedTransactions: true}).CheckTraffic(newTraffic(), false),
		"max_prepared_transactions = 0")
	plan = &preflight.Plan{LacksPreparedTransactions: true}
	require.NoError(t, plan.CheckTraffic(newTraffic(), true))
	require.Contains(t, plan.Warnings[0], "would refuse `INSERT INTO t VALUES (?)`")
}
