package workflow_test

import (
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// The fixture runs no resolver, as if the transaction's coordinator were unavailable.
func TestWorkflow_EndOfAMoveWaitsForPreparedTransactions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(10))
	f.startMove()
	f.waitUntilStreaming()
	conn, name := f.servers[f.layouts[0][0]].Connect(t), "'pgrekey:"+strings.Repeat("0", 32)+":"+f.layouts[1][0]+":"+f.layouts[0][0]+":'"
	f.executeSQL(conn, "BEGIN; PREPARE TRANSACTION "+name)
	f.submitRequest(shardmap.CommandAbort, 0)
	f.waitUntil("the abort names the transaction", func(status *workflow.Status) bool {
		return strings.Contains(status.BlockedReason, "is in doubt")
	})
	require.Equal(t, shardmap.PhaseAborting, f.getStatus().Phase)
	f.executeSQL(conn, "ROLLBACK PREPARED "+name)
	require.Empty(t, f.waitForRequest())
	require.Equal(t, shardmap.PhaseAborted, f.getStatus().Phase)
}

// The server of an attached shard outlives its shard, and would keep the locks of a prepared transaction forever.
func TestWorkflow_CleanupWaitsForPreparedTransactions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(10))
	shard, state := f.layouts[1][0], *f.store.view.GetState()
	group := *state.Groups[shard]
	group.Attachment = &shardmap.Attachment{
		Addresses: []string{f.servers[shard].Address}, Login: f.servers[shard].Credentials.BuildAdministratorLogin(),
	}
	state.Groups = maps.Clone(state.Groups)
	state.Groups[shard] = &group
	f.store.view.SetState(&state)
	name := "'pgrekey:" + strings.Repeat("0", 32) + ":" + f.layouts[0][0] + ":" + shard + ":'"
	f.executeSQL(f.conns[shard], "BEGIN; PREPARE TRANSACTION "+name)
	_, err := f.workflow.DeleteRetiredShards(t.Context(), workflow.CleanupRequest{ConfirmedShards: f.layouts[1]})
	require.ErrorContains(t, err, "is in doubt")
	f.executeSQL(f.conns[shard], "ROLLBACK PREPARED "+name)
	deletedShards, err := f.workflow.DeleteRetiredShards(t.Context(), workflow.CleanupRequest{ConfirmedShards: f.layouts[1]})
	require.NoError(t, err)
	require.Equal(t, f.layouts[1], deletedShards)
}
