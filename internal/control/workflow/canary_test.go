package workflow_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

func TestWorkflow_CutsOneTenant(t *testing.T) {
	t.Parallel()
	const tenantCount, tenantID = 500, 42
	f := newFixture(t, formatInvoiceSchema(0)+fmt.Sprintf("INSERT INTO invoices SELECT id, id, id FROM generate_series(1, %d) AS id",
		tenantCount))
	f.startMove()
	f.waitUntilStreaming()
	_, err := f.workflow.LocateTenant(t.Context(), "42; --")
	require.ErrorAs(t, err, new(workflow.RefusedError))
	require.ErrorContains(t, err, `is not a value of the key column "tenant_id"`)
	absent, err := f.workflow.LocateTenant(t.Context(), "-1")
	require.NoError(t, err)
	require.False(t, absent.HasRows)

	location, err := f.workflow.LocateTenant(t.Context(), " +042")
	require.NoError(t, err)
	require.True(t, location.HasRows)
	_, err = f.workflow.SubmitRequest(t.Context(), f.getMap().Epoch, shardmap.Request{
		Command: shardmap.CommandCutover, Span: shardmap.RangeSpan{First: 47, Count: 2},
	})
	require.ErrorContains(t, err, "not within the")
	_, err = f.workflow.SubmitRequest(t.Context(), f.getMap().Epoch, shardmap.Request{Command: shardmap.CommandCutover, Span: location.Span})
	require.NoError(t, err)
	require.Empty(t, f.waitForRequest())

	move := f.getMap().Move
	require.Equal(t, move.Target.ListRanges(computeID(tenantID)), move.Moved.ListRanges())
	var movedTenants []string
	for id := range int64(tenantCount + 1) {
		if id > 0 && id != tenantID && move.Moved.Contains(move.Target.FindRange(computeID(id).First)) {
			movedTenants = append(movedTenants, strconv.FormatInt(id, 10))
		}
	}
	require.NotEmpty(t, movedTenants)
	require.ElementsMatch(t, movedTenants, location.Neighbors)
	require.Positive(t, f.getStatus().MedianWritePauseMS)
}

func TestWorkflow_DefersUnhealthyTargets(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(100))
	f.startMove()
	f.runRequest(shardmap.CommandVerify, 0)
	withoutQuorum, withoutAgent, healthy := f.layouts[1][0], f.layouts[1][1], f.layouts[1][2]
	waitUntilMoved := func(blockingShard string, shards ...string) {
		f.waitUntil(fmt.Sprint("only ", shards, " have moved"), func(status *workflow.Status) bool {
			move := f.getMap().Move
			return strings.Contains(status.BlockedReason, blockingShard) &&
				!slices.ContainsFunc(move.Target.ListAllRanges(), func(rangeIndex int) bool {
					return move.Moved.Contains(rangeIndex) != slices.Contains(shards, move.Target.Shards[move.Target.RangeShards[rangeIndex]])
				})
		})
	}
	postgrestest.SetStandbyNames(t, f.conns[withoutQuorum], "absent")
	f.stopAgent[withoutAgent]()
	f.submitRequest(shardmap.CommandCutover, 100)
	waitUntilMoved(withoutAgent, healthy)
	f.startAgent(withoutAgent)
	waitUntilMoved(withoutQuorum, healthy, withoutAgent)
	postgrestest.SetStandbyNames(t, f.conns[withoutQuorum], "")
	require.Empty(t, f.waitForRequest())
	require.Equal(t, f.getStatus().RangeCount, f.getStatus().MovedRangeCount)
	f.requireLayoutsEqualOracle()
}
