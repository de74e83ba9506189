package sqlroute_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCopy_CheckBatchesFindsReadsOfTheTable(t *testing.T) {
	t.Parallel()
	shardMap := createMap(t, listTestTables(), stateNoMove)
	const queryName = "SELECT id INTO name FROM lines; "
	const upsertSum = "INSERT INTO lines (customer_id, total) SELECT customer_id, " +
		"(SELECT sum(total) FROM invoices WHERE invoices.customer_id = added.customer_id) FROM added ON CONFLICT (customer_id) "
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
		{true, true, queryName + "EXECUTE format('SELECT count(*) FROM %I', name) INTO row_count"},
		{true, true, queryName + "command := 'SELECT count(*) FROM ' || name; EXECUTE command INTO row_count"},
		{true, true, "FOR item IN SELECT * FROM lines LOOP EXECUTE item.command; END LOOP"},
		{true, true, "EXECUTE format('SELECT count(*) FROM %I', (SELECT id FROM lines)) INTO row_count"},
		{true, false, queryName + "EXECUTE format('INSERT INTO %I SELECT $1.*', name) USING NEW"},
		{true, false, queryName + "command := 'INSERT INTO history '; command := command || name; EXECUTE command"},
		{true, false, queryName + "EXECUTE format('UPDATE %I SET name = $1', TG_TABLE_NAME || '_history') USING name"},
		{false, true, upsertSum + "DO UPDATE SET total = excluded.total"},
		{false, true, groupSum + ") FROM added WHERE added.customer_id = lines.customer_id"},
		{false, true, "FOR item IN TABLE added LOOP UPDATE lines SET total = total + (SELECT count(*) FROM invoices); END LOOP"},
		{false, true, "INSERT INTO lines SELECT id, (SELECT count(*) FROM invoices) FROM added"},
	} {
		plan, err := createTriggerPlanner(scenario.isRowTrigger, "BEGIN "+scenario.body).GetPlan(shardMap, defaultSearchPath, "COPY invoices FROM STDIN")
		require.NoError(t, err)
		assert.True(t, plan.Copy.NeedsAllRows, scenario.body)
		assert.Equal(t, scenario.isRefused, plan.Copy.CheckBatches() != nil, scenario.body)
	}
}
