package sqlroute_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCopy_CheckBatchesFindsReadsOfTheTable(t *testing.T) {
	t.Parallel()
	shardMap := createMap(t, listTestTables(), stateNoMove)
	const groupSum = "UPDATE lines SET total = (SELECT sum(total) FROM invoices WHERE invoices.customer_id = added.customer_id"
	for _, scenario := range []struct {
		isRowTrigger, isRefused bool
		body                    string
	}{
		{true, true, "EXECUTE 'UPDATE lines SET total = (SELECT sum(total) FROM public.invoices)'"},
		{true, true, "EXECUTE format('SELECT count(*) FROM %I.%I', TG_TABLE_SCHEMA, TG_TABLE_NAME) INTO row_count"},
		{true, true, "name := quote_ident(TG_TABLE_NAME); EXECUTE 'SELECT count(*) FROM ' || name INTO row_count"},
		{true, false, "EXECUTE format('INSERT INTO %I VALUES ($1)', TG_ARGV[0]) USING TG_TABLE_NAME"},
		{true, false, "EXECUTE format('UPDATE %I SET is_old = true', TG_TABLE_NAME || '_history')"},
		{false, true, "INSERT INTO lines SELECT id, (SELECT count(*) FROM invoices) FROM added"},
		{false, false, groupSum + ") FROM added WHERE added.customer_id = lines.customer_id"},
		{false, true, groupSum + ") FROM added WHERE added.id = lines.id"},
		{false, true, groupSum + " AND invoices.id > added.id) FROM added WHERE added.id = lines.id"},
	} {
		plan, err := createTriggerPlanner(scenario.isRowTrigger, "BEGIN "+scenario.body).GetPlan(shardMap, defaultSearchPath, "COPY invoices FROM STDIN")
		require.NoError(t, err)
		assert.True(t, plan.Copy.NeedsAllRows, scenario.body)
		assert.Equal(t, scenario.isRefused, plan.Copy.CheckBatches() != nil, scenario.body)
	}
}
