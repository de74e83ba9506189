package workflow_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestWorkflow_NoRangeMovesToAShardWithATransactionInDoubt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(10))
	f.startMove()
	f.waitUntilStreaming()
	f.runRequest(shardmap.CommandVerify, 0)
	shard := f.layouts[1][0]
	conn, name := f.servers[shard].Connect(t), "'pgrekey:"+strings.Repeat("0", 32)+":"+f.layouts[0][0]+":"+shard+":'"
	f.executeSQL(conn, "BEGIN; PREPARE TRANSACTION "+name)
	f.submitRequest(shardmap.CommandCutover, 100)
	f.waitUntil("the cut is blocked", func(status *workflow.Status) bool { return strings.Contains(status.BlockedReason, "cannot arrive") })
	move := f.getMap().Move
	require.NotContains(t, move.Target.ListShards(move.Moved.ListRanges()), shard)
	f.executeSQL(conn, "COMMIT PREPARED "+name)
	require.Empty(t, f.waitForRequest())
}
