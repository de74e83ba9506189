package workflow_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestCutover_FindsAChangeThatTheStreamHasLost(t *testing.T) {
	t.Parallel()
	const lossSQL = `SELECT pg_replication_origin_create('pgrekey_lost'); SELECT pg_replication_origin_session_setup('pgrekey_lost')`
	for name, runEarlierCommands := range map[string]func(*fixture){
		"after the copy":  func(*fixture) {},
		"after verify":    func(f *fixture) { f.runRequest(shardmap.CommandVerify, 0) },
		"after a cutover": func(f *fixture) { f.runRequest(shardmap.CommandCutover, 30) },
		"after a rollback": func(f *fixture) {
			f.runRequest(shardmap.CommandCutover, 100)
			f.runRequest(shardmap.CommandRollback, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, formatInvoiceSchema(200))
			f.startMove()
			f.waitUntilStreaming()
			runEarlierCommands(f)
			movedCount := f.getStatus().MovedRangeCount
			source := f.conns[f.layouts[0][0]]
			f.executeSQL(source, lossSQL) // Streams skip the changes of this origin.
			f.executeSQL(source, "SET LOCAL session_replication_role = replica; UPDATE invoices SET total = -100")
			f.requireRequestError(shardmap.CommandCutover, `row \(id=.* differs between`)
			require.Equal(t, movedCount, f.getStatus().MovedRangeCount)
		})
	}
}

func TestCutover_VerifiesAllRangesOfASingleCutTogether(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(200))
	f.startMove()
	f.runRequest(shardmap.CommandVerify, 0)
	shardMap, err := f.store.UpdateMap(t.Context(), func(shardMap *shardmap.Map) error {
		shardMap.Move.SingleCutReasons = []string{"a trigger reads follower rows"}
		return nil
	})
	require.NoError(t, err)
	absentShard := f.layouts[1][0]
	f.stopAgent[absentShard]()
	f.submitRequest(shardmap.CommandCutover, 100)
	require.True(t, f.store.view.WaitWithTimeout(t.Context(), waitTimeout, func(state *shardmap.State) bool {
		return state.Map.GetVerification() != nil
	}))
	require.Equal(t, shardMap.Move.Target.ListAllRanges(), f.getMap().GetVerification().Ranges.ListRanges())
	f.startAgent(absentShard)
	require.Empty(t, f.waitForRequest())
	require.True(t, f.getMap().Move.IsFullyMoved())
}
