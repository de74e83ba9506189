package workflow_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/schema/preflight"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

func TestWorkflow_AbortSavesTheRowsOfAViolatedAssumption(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(300)+couponSchema)
	f.startMove()
	f.runRequest(shardmap.CommandCutover, 100)
	for index, shard := range f.layouts[1][:2] {
		tenantID := f.findTenant(func(_ bool, shardIndex int) bool { return shardIndex == index })
		f.executeSQL(f.conns[shard],
			fmt.Sprintf("INSERT INTO coupons VALUES (%d, %d, %d, 'abc', 'row %[1]d')", index, f.findCustomer(0), tenantID))
	}
	f.runRequest(shardmap.CommandAbort, 0)
	status := f.getStatus()
	require.Equal(t, shardmap.PhaseAborted, status.Phase)
	require.EqualValues(t, 1, status.DuplicateRowCount)
	require.Contains(t, status.NextStep, fence.DuplicateTable)

	admin := f.servers[f.layouts[0][0]].Connect(t)
	rows, _ := admin.Query(t.Context(),
		"SELECT label FROM public.coupons UNION ALL SELECT row_values ->> 'label' FROM "+fence.DuplicateTable)
	labels, err := pgx.CollectRows(rows, pgx.RowTo[string])
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"row 0", "row 1"}, labels)

	request := preflight.Request{ShardCount: newShardCount, KeyColumns: []string{"tenant_id"}, AssumeUnique: []string{preflight.AssumeAll}}
	_, err = f.workflow.StartMove(t.Context(), f.getMap().Epoch, request)
	require.ErrorContains(t, err, "1 acknowledged rows are not served")
}

// At format version 2 the last cut saved the duplicates, and a stream dropped a parked row whose key was inserted again.
func TestWorkflow_AbortKeepsEarlierSavedDuplicates(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(300)+couponSchema)
	f.startMove()
	f.runRequest(shardmap.CommandCutover, 100)
	for index, shard := range f.layouts[1][:2] {
		tenantID := f.findTenant(func(_ bool, shardIndex int) bool { return shardIndex == index })
		f.executeSQL(f.conns[shard], fmt.Sprintf("INSERT INTO coupons VALUES (%d, %d, %d, 'abc', 'parked')", index, f.findCustomer(0), tenantID))
	}
	admin := f.servers[f.layouts[0][0]].Connect(t)
	require.NoError(t, fence.CreateDuplicateTable(t.Context(), admin))
	_, err := admin.Exec(t.Context(), "INSERT INTO "+fence.DuplicateTable+` VALUES ($1, '"public"."coupons"', '{"label": "saved"}')`,
		f.getMap().Move.Target.ID)
	require.NoError(t, err)
	f.runRequest(shardmap.CommandAbort, 0)

	rows, _ := admin.Query(t.Context(), "SELECT row_values ->> 'label' FROM "+fence.DuplicateTable)
	labels, err := pgx.CollectRows(rows, pgx.RowTo[string])
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"parked", "saved"}, labels)
}
