package workflow_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

// startMoveUntilSourcesAreScanned keeps the new shards from finishing their indexes, and so the move in
// shardmap.PhaseCopying, until release is called. It returns the ID of the verification.
func (f *fixture) startMoveUntilSourcesAreScanned() (id int64, release func()) {
	f.stopAgent[f.layouts[0][0]]()
	f.startMove()
	f.waitUntil("the move is copying", func(status *workflow.Status) bool { return status.Phase == shardmap.PhaseCopying })
	for _, shard := range f.layouts[1] {
		f.executeSQL(f.conns[shard], "BEGIN; LOCK pgrekey.pending_ddl IN SHARE MODE")
	}
	f.startAgent(f.layouts[0][0])
	for _, shard := range f.layouts[0] {
		f.waitForRowCount(f.conns[shard], "SELECT '' FROM pgrekey.verification WHERE scan_progress -> 'relation_index' = '2'", 1)
	}
	for _, shard := range f.layouts[1] {
		f.waitForRowCount(f.conns[shard], "SELECT source FROM pgrekey.stream WHERE stage > 0", oldShardCount)
	}
	require.Equal(f.t, shardmap.PhaseCopying, f.getStatus().Phase)
	return f.getMap().GetVerification().ID, func() {
		for _, shard := range f.layouts[1] {
			f.executeSQL(f.conns[shard], "COMMIT")
		}
	}
}

// waitUntilCopyIsCompared returns when the new shards have compared their digests without a request.
func (f *fixture) waitUntilCopyIsCompared() {
	f.waitUntilStreaming()
	for _, shard := range f.layouts[1] {
		f.waitForRowCount(f.conns[shard], "SELECT '' FROM pgrekey.verification WHERE comparison_progress IS NOT NULL", 1)
	}
}

func TestCopyVerification_OutlastsRestartsAndServesTheCutover(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(2000))
	id, release := f.startMoveUntilSourcesAreScanned()
	source := f.layouts[0][0]
	stopWriters := f.startWriters(source, "UPDATE invoices SET total = %d WHERE id = 300",
		"UPDATE invoices SET total = total + 1, tenant_id = (tenant_id + 1) %% 37 WHERE id = %d",
		"DELETE FROM invoices WHERE id = 1000 + %d")
	for shard := range f.servers {
		f.restartAgent(shard)
	}
	release()
	f.waitUntilCopyIsCompared()
	stopWriters()
	f.runWithoutNewVerification(100, id)
}

func TestCopyVerification_NamesRowsThatDifferAfterTheInbox(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(200))
	id, release := f.startMoveUntilSourcesAreScanned()
	f.writeToOldShards("UPDATE invoices SET total = -7 WHERE id IN (4, 5)")
	for _, shard := range f.layouts[1] {
		// The applier has locked the table for its first index.
		f.stopAgent[shard]()
		// The trigger loses an update, so row 4 equals the digest of its owner.
		f.executeSQL(f.conns[shard], `SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE application_name = 'pgrekey_ddl';
			CREATE FUNCTION pgrekey.restore_total() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
				AS 'BEGIN UPDATE public.invoices SET total = 0 WHERE id = 4 AND total <> 0; RETURN NULL; END';
			CREATE TRIGGER restore_total AFTER INSERT ON pgrekey.digest_batch EXECUTE FUNCTION pgrekey.restore_total();
			ALTER TABLE pgrekey.digest_batch ENABLE ALWAYS TRIGGER restore_total`)
	}
	f.corruptLayout(1, `UPDATE invoices SET total = -1 WHERE id = 1; DELETE FROM invoices WHERE id = 2;
		INSERT INTO invoices VALUES (-3, 1, 1)`)
	release()
	for _, shard := range f.layouts[1] {
		f.startAgent(shard)
	}
	f.submitRequest(shardmap.CommandCutover, 100)
	require.True(t, f.store.view.WaitWithTimeout(t.Context(), waitTimeout, func(state *shardmap.State) bool {
		running := state.Map.GetVerification()
		require.True(t, running == nil || running.ID == id, "another verification began")
		return state.Map.Move.Request.IsDone
	}))
	actual := f.waitForRequest()
	for _, expected := range []string{
		`row \(id=1, .* differs between`, `row \(id=2, .* missing from the new layout`, `row \(id=-3, .* missing from the old layout`,
		`row \(id=-3, .* belongs on another shard`, `row \(id=4, .* differs between`,
	} {
		require.Regexp(t, expected, actual)
	}
	require.NotContains(t, actual, "(id=5, ")
	require.Zero(t, f.getStatus().MovedRangeCount)
}
