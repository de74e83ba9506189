package workflow_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/shard/fence"
)

const divergentRangesQuery = "SELECT DISTINCT range_index::text FROM pgrekey.divergent_range"

// changeWithoutStream runs statement on shard as an applier does, so that no stream carries it.
func (f *fixture) changeWithoutStream(shard, statement string) {
	f.t.Helper()
	conn := connectAsApplication(f.t, f.servers[shard])
	f.executeSQL(conn, `SELECT pg_replication_origin_create('pgrekey_test') WHERE pg_replication_origin_oid('pgrekey_test') IS NULL;
		SELECT pg_replication_origin_session_setup('pgrekey_test'); SET session_replication_role = replica`)
	f.executeSQL(conn, statement)
	f.executeSQL(conn, "SELECT pg_replication_origin_session_reset()")
}

func TestDivergence_FollowerWriteStopsCutsInBothDirections(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(200))
	f.writeHotRows("INSERT INTO invoices VALUES (-1, :customer, :tenant, 5001)")
	f.startMove()
	f.runRequest(shardmap.CommandVerify, 0)
	f.corruptLayout(1, "DELETE FROM invoices WHERE id = -1")
	f.requireRequestError(shardmap.CommandCutover, `row \(id=-1, .* missing from the new layout`)
	f.resynchronizeRows()
	f.runRequest(shardmap.CommandCutover, 100)

	f.corruptLayout(0, "DELETE FROM invoices WHERE id = -1")
	f.waitForRowCount(f.conns[f.findHotDestination()], divergentRangesQuery, 1)
	f.requireRequestError(shardmap.CommandRollback, `row \(id=-1, .* missing from the old layout`)
	require.Equal(t, 1, f.getStatus().MovedRangeCount, "the other ranges roll back")
	f.resynchronizeRows() // The follower only lacks a row, so this needs no confirmation.
	f.runRequest(shardmap.CommandRollback, 0)
	f.requireLayoutsEqualOracle()
}

func TestDivergence_UnmatchedKeylessDeleteStopsTheRollback(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatEventSchema(50))
	f.writeHotRows("INSERT INTO events VALUES (:customer, :tenant, 'deleted')")
	f.startMove()
	f.runRequest(shardmap.CommandCutover, 100)
	f.changeWithoutStream(f.layouts[0][0], "UPDATE events SET name = 'stale' WHERE name = 'deleted'")
	f.writeHotRows("DELETE FROM events WHERE name = 'deleted'")
	f.requireRequestError(shardmap.CommandRollback, `stale.* missing from the new layout`)
}

func TestResync_KeepsTheLastCopyOfARowUntilConfirmed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(200))
	f.writeHotRows("INSERT INTO invoices VALUES (-1, :customer, :tenant, 5001)")
	f.startMove()
	f.runRequest(shardmap.CommandCutover, 100)
	owner := f.findHotDestination()
	f.changeWithoutStream(owner, "DELETE FROM invoices WHERE id = -1")
	f.requireRequestError(shardmap.CommandVerify, `row \(id=-1, .* missing from the new layout`, "--discard-follower-rows")

	err := f.workflow.ResynchronizeRows(t.Context(), f.getMap().Epoch, workflow.ResyncRequest{})
	require.ErrorAs(t, err, &workflow.RefusedError{})
	require.ErrorContains(t, err, "row (id=-1, ")
	f.submitResynchronization(slices.DeleteFunc(slices.Clone(f.layouts[1]), func(shard string) bool { return shard == owner }))
	f.requireRequestError(shardmap.CommandVerify, `row \(id=-1, .* missing from the new layout`)

	f.waitUntil("the confirmed resynchronization is accepted", func(*workflow.Status) bool {
		return f.workflow.ResynchronizeRows(t.Context(), f.getMap().Epoch, workflow.ResyncRequest{DiscardsFollowerRows: true}) == nil
	})
	f.waitForRowCount(f.conns[f.layouts[0][0]], "SELECT id::text FROM invoices WHERE id = -1", 0)
	f.runRequest(shardmap.CommandVerify, 0)
	require.Empty(t, f.getMap().Move.ProtectedRanges)
}

// The direct delete is the eviction of a key update of format version 1, after which the owner has stored that row again.
func TestWorkflow_DrainsEvictionsBeforeItVerifiesACutover(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(50))
	insertion := fmt.Sprintf("INSERT INTO invoices VALUES (-1, %d, %d, 5001)", f.findCustomer(0), hotTenantID)
	f.writeHotRows(insertion)
	f.startMove()
	f.runRequest(shardmap.CommandCutover, 100)
	follower := f.conns[f.layouts[0][0]]
	walsenderPID, err := strconv.Atoi(f.queryTexts(follower, "SELECT active_pid::text FROM pg_replication_slots WHERE NOT temporary")[0])
	require.NoError(t, err)
	require.NoError(t, syscall.Kill(walsenderPID, syscall.SIGSTOP))
	resumeWalsender := sync.OnceFunc(func() { require.NoError(t, syscall.Kill(walsenderPID, syscall.SIGCONT)) })
	defer resumeWalsender()
	f.executeSQL(follower, "SET LOCAL session_replication_role = replica; DELETE FROM invoices WHERE id = -1")
	f.writeHotRows("DELETE FROM invoices WHERE id = -1;" + insertion)
	_, err = f.store.UpdateMap(t.Context(), func(shardMap *shardmap.Map) error {
		shardMap.Move.IsVerified, shardMap.Move.MayHaveEvictions = false, true
		return nil
	})
	require.NoError(t, err)

	f.runRequest(shardmap.CommandVerify, 0)
	f.runRequest(shardmap.CommandRollback, 0)
	resumeWalsender()
	f.requireRequestError(shardmap.CommandCutover, `row \(id=-1, .* missing from the new layout`)
	f.resynchronizeRows()
	f.runRequest(shardmap.CommandCutover, 100)
	f.requireLayoutsEqualOracle()
}

// The cut is that of a rollback, which does not wait for the forward stream. Its ID is below that of every later one.
func TestWorkflow_IgnoresAnEvictionDuringAnAbortedRollback(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(50))
	f.writeHotRows("INSERT INTO invoices VALUES (-1, :customer, :tenant, 5001)")
	f.startMove()
	f.runRequest(shardmap.CommandCutover, 100)
	shardMap, err := f.store.UpdateMap(t.Context(), func(shardMap *shardmap.Map) error {
		shardMap.Move.IsVerified, shardMap.Move.MayHaveEvictions = false, true
		return nil
	})
	require.NoError(t, err)
	owner, target := f.conns[f.findHotDestination()], shardMap.Move.Target
	cut := &shardmap.Cut{ID: shardMap.Epoch, Ranges: []int{target.FindRange(computeID(hotTenantID).First)}, Decision: shardmap.DecisionAborted}
	_, err = fence.FreezeRanges(t.Context(), owner, cut, time.Minute)
	require.NoError(t, err)
	require.NoError(t, fence.CloseRanges(t.Context(), owner, cut))

	f.executeSQL(f.conns[f.layouts[0][0]], "SET LOCAL session_replication_role = replica; DELETE FROM invoices WHERE id = -1")
	const rowQuery = "SELECT id::text FROM invoices WHERE id = -1"
	f.waitUntil("the eviction has arrived", func(status *workflow.Status) bool {
		return strings.Contains(status.BlockedReason, "decision of its cut") || len(f.queryTexts(owner, rowQuery)) == 0
	})
	require.NoError(t, fence.ApplyDecision(t.Context(), owner, cut))
	f.requireRequestError(shardmap.CommandVerify, `row \(id=-1, .* missing from the old layout`)
	require.Len(t, f.queryTexts(owner, rowQuery), 1)
}
