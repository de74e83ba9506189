package workflow_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func TestVerification_ComparesALargeReferenceTableInKeyIntervals(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(10)+`
		CREATE TABLE reference_areas (id integer PRIMARY KEY);
		CREATE TABLE reference_rates (code text, id integer, body text, PRIMARY KEY (code, id));
		INSERT INTO reference_rates SELECT 'it''s 5%s', id, repeat(md5(id::text), 55) FROM generate_series(1, 14000) AS id;
		CREATE TABLE reference_zones (id integer PRIMARY KEY)`)
	f.startMove()
	f.waitUntilStreaming()
	f.executeSQL(f.conns[f.layouts[1][1]], `SET LOCAL session_replication_role = replica;
		UPDATE reference_rates SET body = '' WHERE id = 13999; DELETE FROM reference_rates WHERE id = 14000;
		INSERT INTO reference_rates VALUES ('z', 0); INSERT INTO reference_zones VALUES (7)`)
	f.setThrottle(shardmap.Throttle{MaxRate: 5e5})
	f.submitRequest(shardmap.CommandVerify, 0)
	require.True(t, f.store.view.WaitWithTimeout(t.Context(), waitTimeout, func(state *shardmap.State) bool {
		require.False(t, state.Map.Move.Request.IsDone, "no position within the table was stored")
		running := state.Map.GetVerification()
		return running != nil && running.ReferencePosition.Remainder != ""
	}))
	f.restartAgent(f.layouts[1][1])
	f.setThrottle(shardmap.Throttle{MinRate: shardmap.UnlimitedRate})
	actual := f.waitForRequest()
	for _, expected := range []string{
		`id=13999\) differs`, `id=14000\) is on shard1_000 but missing from shard2_001`,
		`\(code=z, id=0\) is on shard2_001`, `\(id=7\) is on`,
	} {
		require.Regexp(t, expected, actual)
	}

	f.corruptLayout(1, "INSERT INTO reference_areas VALUES (8); INSERT INTO reference_rates VALUES ('a', 0)")
	f.requireRequestError(shardmap.CommandCutover, `\(id=8\) is on`, `\(code=a, id=0\) is on`, `id=13999\) differs`)
}
