package workflow_test

import (
	"context"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func (f *fixture) killShard(shard string) {
	f.stopAgent[shard]()
	assert.NoError(f.t, f.servers[shard].Instance.Kill())
}

func TestWorkflow_VerifiesAndRollsBackTheRangesOfTheOtherShards(t *testing.T) {
	t.Parallel()
	testRollbackWithoutShard(t, false)
}

func TestWorkflow_RestartsARollbacksVerificationWithoutALostShard(t *testing.T) {
	t.Parallel()
	testRollbackWithoutShard(t, true)
}

func testRollbackWithoutShard(t *testing.T, isLostInVerification bool) {
	f := newFixture(t, formatInvoiceSchema(100)+formatEventSchema(50)+"; CREATE TABLE reference_rates (id integer PRIMARY KEY)")
	f.startMove()
	f.runRequest(shardmap.CommandCutover, 100)
	lost := f.layouts[1][0]
	if !isLostInVerification {
		f.killShard(lost)
	}
	shardMap, err := f.store.UpdateMap(t.Context(), func(shardMap *shardmap.Map) error {
		shardMap.Move.RequireVerification(shardMap.Move.Moved)
		return nil
	})
	require.NoError(t, err)
	lostRanges := shardMap.Move.GetAssignedRanges(lost)
	f.submitRequest(shardmap.CommandRollback, 0)
	if isLostInVerification {
		_, err = f.store.view.WaitUntil(t.Context(), func(state *shardmap.State) bool { return state.Map.GetVerification() != nil })
		require.NoError(t, err)
		f.killShard(lost)
	}
	f.waitUntil("the other ranges have moved back", func(status *workflow.Status) bool {
		require.Empty(t, status.Request.Error)
		return status.MovedRangeCount <= lostRanges.CountRanges()
	})
	require.Equal(t, lostRanges, f.getMap().Move.Moved)
	require.False(t, f.getStatus().IsVerified)
}

func TestWorkflow_RetiresWithoutAnOldShardThatHasOtherRowsOnlyIfConfirmed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(100))
	f.startMove()
	f.runRequest(shardmap.CommandCutover, 100)
	f.corruptLayout(0, "UPDATE invoices SET total = total + 1 WHERE id = 42")
	f.requireRequestError(shardmap.CommandVerify, `row \(id=42, `)
	request := shardmap.Request{Command: shardmap.CommandRetire, SkipVerification: true, DiscardsFollowerRows: true}
	_, err := f.workflow.SubmitRequest(t.Context(), f.getMap().Epoch, request)
	require.ErrorContains(t, err, "while every old shard answers")

	f.killShard(f.layouts[0][0])
	require.Contains(t, f.getStatus().NextStep, "retire --skip-verification")
	_, err = f.workflow.SubmitRequest(t.Context(), f.getMap().Epoch, shardmap.Request{Command: shardmap.CommandRetire, SkipVerification: true})
	require.ErrorContains(t, err, "--discard-follower-rows")
	_, err = f.workflow.SubmitRequest(t.Context(), f.getMap().Epoch, request)
	require.NoError(t, err)
	require.Empty(t, f.waitForRequest())
	require.Equal(t, shardmap.PhaseRetired, f.getStatus().Phase)
}

// proposalStore calls onProposal after each update that leaves a migration ready to commit.
type proposalStore struct {
	*memoryStore
	onProposal func()
}

func (s proposalStore) UpdateMap(ctx context.Context, update func(*shardmap.Map) error) (*shardmap.Map, error) {
	written, err := s.memoryStore.UpdateMap(ctx, update)
	if err == nil && written.IsSchemaChanging() {
		s.onProposal()
	}
	return written, err
}

func TestWorkflow_AbortsWithoutANewShardThatWasLostInAMigrationsCommit(t *testing.T) {
	t.Parallel()
	f := &migrationFixture{fixture: newFixture(t, migrationSchema)}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	store := proposalStore{f.store, sync.OnceFunc(func() { f.killShard(f.layouts[1][1]) })}
	f.runInBackground(func(ctx context.Context) {
		assert.NoError(t, router.Run(ctx, router.Options{
			Listener: listener, View: f.store.view, Store: store, Credentials: f.workflow.Connector.GetCredentials(),
			Connector: f.workflow.Connector, Logger: f.workflow.Logger,
		}))
	})
	f.startMove()
	f.waitUntilStreaming()
	_, err = f.connectRouter(listener.Addr().String()).Exec(t.Context(), "ALTER TABLE notes ADD COLUMN title text")
	require.Error(t, err)
	require.True(t, f.getMap().IsSchemaChanging())

	f.runRequest(shardmap.CommandAbort, 0)
	require.Equal(t, shardmap.PhaseAborted, f.getStatus().Phase)
	f.executeSQL(f.connectRouter(listener.Addr().String()), "ALTER TABLE notes ADD COLUMN title text")
}
