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
