package workflow_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/cluster/rpc"
	"github.com/pgrekey/pgrekey/internal/datapath/shuffle"
	"github.com/pgrekey/pgrekey/internal/host/mover"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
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

	// A lock delays the scan of the second source.
	inserter := connectAsApplication(t, f.servers[f.layouts[0][1]])
	f.executeSQL(inserter, "BEGIN; LOCK pgrekey.parked_0")
	f.submitRequest(shardmap.CommandVerify, 0)
	f.waitForRowCount(f.conns[f.layouts[0][0]], f.formatScanProgressQuery(), 1)
	f.write(first, 7, "DELETE FROM invoices WHERE id = 100")
	f.executeSQL(inserter, fmt.Sprintf("INSERT INTO invoices VALUES (100, %d, 7, 500, 1, 'second'); COMMIT", second))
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
	staleMove.Phase, staleMove.PhaseEpoch, staleMove.Request =
		shardmap.PhaseAborting, staleMap.Epoch, &shardmap.Request{Command: shardmap.CommandAbort}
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
		f.executeSQL(f.conns[shard], fmt.Sprintf("SELECT pg_create_logical_replication_slot('%s', 'pgoutput')", name))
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
	const sessionQuery = "SELECT pid::text FROM pg_stat_activity WHERE application_name = 'pgrekey_tail' OR backend_type " +
		"= 'walsender' ORDER BY 1"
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
