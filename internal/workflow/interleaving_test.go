package workflow_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/mover"
	"github.com/pgrekey/pgrekey/internal/rpc"
	"github.com/pgrekey/pgrekey/internal/shardmap"
	"github.com/pgrekey/pgrekey/internal/shuffle"
	"github.com/pgrekey/pgrekey/internal/workflow"
)

func (f *fixture) waitForRowCount(conn *pgx.Conn, query string, expectedCount int) {
	f.t.Helper()
	require.Eventually(f.t, func() bool { return len(f.queryTexts(conn, query)) == expectedCount }, waitTimeout, pollInterval, query)
}

// Each source has its own snapshot, so a unique value that moves between two of them can be in both.
func TestWorkflow_VerifiesAValueThatMovesBetweenSnapshots(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(10))
	first, second := f.findCustomer(0), f.findCustomer(1)
	f.write(first, 7, fmt.Sprintf("INSERT INTO invoices VALUES (100, %d, 7, 500, 1, 'first')", first))
	f.startMove()
	f.waitUntilStreaming()

	// An open transaction delays the snapshot of the second source.
	inserter := connectAsApplication(t, f.servers[f.layouts[0][1]])
	f.execute(inserter, "BEGIN; SELECT pg_current_xact_id()")
	f.submitRequest(shardmap.CommandVerify, 0)
	f.waitForRowCount(f.conns[f.layouts[0][0]], "SELECT query FROM pg_stat_activity WHERE state = 'idle in transaction' AND backend_xmin IS NOT NULL", 1)
	f.write(first, 7, "DELETE FROM invoices WHERE id = 100")
	f.execute(inserter, fmt.Sprintf("INSERT INTO invoices VALUES (100, %d, 7, 500, 1, 'second'); COMMIT", second))
	require.Empty(t, f.waitForRequest())
}

// A leader that was paused at the end of one move continues during the next.
func TestWorkflow_RefusesTheRemovalByADeposedLeader(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(10))
	staleState, staleMap := *f.store.view.GetState(), *f.getMap()
	f.startMove()
	f.waitUntilStreaming()
	staleMove := *f.getMap().Move
	staleMove.Phase, staleMove.PhaseEpoch, staleMove.Request = shardmap.PhaseAborting, staleMap.Epoch, &shardmap.Request{Command: shardmap.CommandAbort}
	staleState.Map, staleMap.Move = &staleMap, &staleMove

	staleStore := &memoryStore{view: shardmap.NewView(&staleState)}
	deposed := *f.workflow
	deposed.Store, deposed.Shuffle = staleStore, &shuffle.Client{View: staleStore.view, Dialer: f.workflow.Shuffle.Dialer}
	stop := f.runInBackground(deposed.Run)
	_, err := staleStore.view.WaitUntil(t.Context(), func(state *shardmap.State) bool { return state.Map != &staleMap })
	require.NoError(t, err)
	stop()

	require.Len(t, f.queryTexts(f.conns[f.layouts[0][0]], "SELECT pubname::text FROM pg_publication"), 1)
	f.writeToOldShards("UPDATE invoices SET total = 1")
	f.runRequest(shardmap.CommandCutover, 100)
	f.requireLayoutsEqualOracle()
}

// A standby keeps its copy of a dropped slot for up to 30 s, and for good if it is promoted meanwhile.
func TestWorkflow_DropsTheSlotOfAnEndedMoveAfterAFailover(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(10))
	shard := f.layouts[0][0]
	const slotQuery = "SELECT slot_name::text FROM pg_replication_slots"
	f.startMove()
	f.waitUntilStreaming()
	slotNames := f.queryTexts(f.conns[shard], slotQuery)
	f.runRequest(shardmap.CommandAbort, 0)
	f.stopAgent[shard]()
	for _, name := range []string{slotNames[0], "application_slot"} {
		f.execute(f.conns[shard], fmt.Sprintf("SELECT pg_create_logical_replication_slot('%s', 'pgoutput')", name))
	}

	state := *f.store.view.GetState()
	group := *state.Groups[shard]
	group.Term++
	state.Groups = maps.Clone(state.Groups)
	state.Groups[shard] = &group
	f.store.view.SetState(&state)
	f.startAgent(shard)
	f.waitForRowCount(f.conns[shard], slotQuery, 1)
	require.Equal(t, []string{"application_slot"}, f.queryTexts(f.conns[shard], slotQuery))
}

// Any agent can reach an attached shard, also one that the map has replaced and that has not seen that map.
func TestWorkflow_IgnoresTheReplacedAgentOfAnAttachedShard(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(10))
	f.startMove()
	f.waitUntilStreaming()
	shard := f.layouts[0][0]
	const sessionQuery = "SELECT pid::text FROM pg_stat_activity WHERE application_name = 'pgrekey_tail' OR backend_type = 'walsender' ORDER BY 1"
	sessionsBefore := f.queryTexts(f.conns[shard], sessionQuery)

	staleState, server := *f.store.view.GetState(), f.servers[shard]
	staleState.Groups = maps.Clone(staleState.Groups)
	staleState.Groups[shard] = &shardmap.Group{Name: shard, LayoutID: 1, Attachment: &shardmap.Attachment{
		Addresses: []string{server.Address}, Login: server.Credentials.BuildAdministratorLogin(), AgentHost: "replaced",
	}}
	f.runInBackground(mover.New(mover.Options{
		Host: "replaced", Store: f.store, Connector: f.workflow.Connector, Logger: f.workflow.Logger,
		Shuffle: &shuffle.Client{View: shardmap.NewView(&staleState), Dialer: f.workflow.Shuffle.Dialer},
	}, rpc.NewServer(server.Credentials)).Run)
	time.Sleep(time.Second)
	require.Equal(t, sessionsBefore, f.queryTexts(f.conns[shard], sessionQuery))
	f.runRequest(shardmap.CommandCutover, 100)
}

// The snapshot of a verification waits for the transaction, which waits for the streams that the verification holds.
func TestWorkflow_VerificationYieldsToAWriterThatWaitsForTheStreams(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(300))
	f.startMove()
	f.runRequest(shardmap.CommandCutover, 50)
	shard := f.layouts[0][0]
	writer := f.servers[shard].Connect(t)
	f.execute(writer, "BEGIN; SELECT pg_current_xact_id()")
	f.submitRequest(shardmap.CommandVerify, 0)
	f.waitUntil("the verification waits for the transaction", func(*workflow.Status) bool {
		return len(f.queryTexts(f.conns[shard], "SELECT query FROM pg_stat_activity WHERE wait_event = 'transactionid'")) > 0
	})
	// A slow machine may need several attempts, but without an interruption none can succeed.
	f.waitUntil("the writer has passed a barrier", func(*workflow.Status) bool {
		f.execute(writer, "SAVEPOINT attempt")
		_, err := writer.Exec(t.Context(), "SELECT pgrekey.refresh_follower_rows()")
		f.execute(writer, "ROLLBACK TO attempt")
		return err == nil
	})
	f.execute(writer, "COMMIT")
	require.Empty(t, f.waitForRequest())
}

// The snapshot of a verification waits for a transaction on one shard, which then writes a reference table on the leader.
func TestWorkflow_VerificationHoldsNoReferenceWriteWhileItWaitsForWriters(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(300))
	f.startMove()
	f.runRequest(shardmap.CommandCutover, 100)
	target := f.getMap().Move.Target
	leader := target.Shards[target.RangeShards[0]]
	other := target.Shards[(target.RangeShards[0]+1)%len(target.Shards)]
	writer := f.servers[other].Connect(t)
	f.execute(writer, "BEGIN; SELECT pg_current_xact_id()")
	f.submitRequest(shardmap.CommandVerify, 0)
	f.waitUntil("the verification waits for the transaction", func(*workflow.Status) bool {
		return len(f.queryTexts(f.conns[other], "SELECT query FROM pg_stat_activity WHERE wait_event = 'transactionid'")) > 0
	})
	for deadline := time.Now().Add(2 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		f.execute(f.conns[leader], "BEGIN; SET LOCAL lock_timeout = '5s'; SELECT pgrekey.begin_reference_write('leader'); COMMIT")
	}
	f.execute(writer, "COMMIT")
	require.Empty(t, f.waitForRequest())
}

func TestWorkflow_LockedStateRowIsNoReasonToWaitForTheStreams(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(10))
	f.startMove()
	f.setPaused(true)
	f.waitUntil("the streams are open", f.isCopying)
	conn := f.conns[f.layouts[0][0]]
	f.execute(conn, "SELECT FROM pgrekey.shard_state FOR SHARE")
	f.execute(conn, "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT pgrekey.refresh_follower_rows(); COMMIT")

	f.execute(conn, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
	f.execute(f.servers[f.layouts[0][0]].Connect(t), "UPDATE pgrekey.shard_state SET epoch = epoch")
	_, err := conn.Exec(t.Context(), "SELECT pgrekey.refresh_follower_rows()")
	require.ErrorContains(t, err, "replication of a conflicting row lags", "a snapshot that missed a change must wait")
}

// A standby's copy of a sequence is up to 32 values ahead, and its agent confirms them all once it is promoted.
// A former primary that is promoted again has that confirmation, but its own lower count of issued tickets.
func TestWorkflow_TicketIsNotConfirmedInAdvance(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(300))
	f.startMove()
	f.runRequest(shardmap.CommandCutover, 50)
	shard := f.layouts[0][0]
	f.stopAgent[shard]()
	f.execute(f.conns[shard], "SELECT setval('pgrekey.confirmed_ticket', last_value + 32) FROM pgrekey.issued_ticket")
	_, err := f.conns[shard].Exec(t.Context(), "SELECT pgrekey.refresh_follower_rows()")
	require.ErrorContains(t, err, "replication of a conflicting row lags", "no barrier can pass without the agent")

	f.startAgent(shard)
	f.waitUntil("a ticket is confirmed", func(*workflow.Status) bool {
		_, err := f.conns[shard].Exec(t.Context(), "SELECT pgrekey.refresh_follower_rows()")
		return err == nil
	})
}
