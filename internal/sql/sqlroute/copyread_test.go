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
	const upsertCount = "INSERT INTO lines (customer_id, total) SELECT customer_id, " +
		"(SELECT count(*) FROM invoices WHERE invoices.customer_id = added.customer_id) FROM added ON CONFLICT (customer_id) DO UPDATE SET "
	const joinedSum = "UPDATE lines SET total = sums.amount FROM (SELECT customer_id, sum(total) AS amount FROM invoices GROUP BY customer_id) " +
		"AS sums, added WHERE sums.customer_id = lines.customer_id AND added.customer_id = lines.customer_id"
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
		{false, false, upsertSum + "DO UPDATE SET total = excluded.total"},
		{false, true, upsertSum + "DO UPDATE SET total = lines.total + excluded.total"},
		{false, true, upsertSum + "DO NOTHING"},
		{false, false, upsertCount + "total = excluded.total"},
		{false, true, upsertCount + "id = excluded.id"},
		{false, false, joinedSum},
		{false, false, joinedSum + " AND lines.total IS DISTINCT FROM sums.amount"},
		{false, true, joinedSum + " AND sums.amount < 30"},
		{false, true, "UPDATE lines SET total = amount FROM (SELECT customer_id, sum(total) FROM invoices GROUP BY customer_id) " +
			"AS sums (customer_id, amount) WHERE sums.customer_id = lines.customer_id AND amount < 30"},
		{false, true, groupSum + "), is_summed = true FROM added WHERE added.customer_id = lines.customer_id AND NOT is_summed"},
		{false, true, groupSum + ") FROM added WHERE added.customer_id = lines.customer_id AND lines.total IS NULL"},
		{false, true, "FOR item IN TABLE added LOOP UPDATE lines SET total = total + (SELECT count(*) FROM invoices); END LOOP"},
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
