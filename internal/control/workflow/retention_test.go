package workflow_test

import (
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

func (f *fixture) setThrottle(limits shardmap.Throttle) {
	f.t.Helper()
	_, err := f.workflow.SetThrottle(f.t.Context(), f.getMap().Epoch, workflow.ThrottleChange{Limits: limits, IsReset: true})
	require.NoError(f.t, err)
}

// waitUntilVacuumed returns when vacuum has removed a row version that was live at the call.
func (f *fixture) waitUntilVacuumed(shard string, whileWaiting func()) {
	f.t.Helper()
	conn := f.conns[shard]
	transactionID := f.queryTexts(conn, "SELECT pg_current_xact_id()::text")[0]
	f.waitUntil("vacuum has passed transaction "+transactionID, func(status *workflow.Status) bool {
		require.Equal(f.t, shardmap.PhaseCopying, status.Phase)
		whileWaiting()
		f.executeSQL(conn, "VACUUM (FREEZE) invoices")
		return f.queryTexts(conn,
			"SELECT (relfrozenxid::text::bigint > "+transactionID+")::text FROM pg_class WHERE relname = 'invoices'")[0] == "true"
	})
}

func TestWorkflow_ReplacesAnOldSnapshot(t *testing.T) {
	t.Parallel()
	const rowCount = 24000
	f, random := newFixture(t, formatInvoiceSchema(rowCount)), rand.New(rand.NewPCG(5, 0))
	writeRows := func() {
		for range 20 {
			f.writeRandomRow(random, rowCount)
		}
	}
	f.setThrottle(shardmap.Throttle{MaxRate: 4e6, MaxSnapshotAge: time.Second})
	f.startMove()
	f.setPaused(true)
	f.waitUntil("the streams are open", f.isCopying)
	f.waitUntilVacuumed(f.layouts[0][0], writeRows)

	f.setPaused(false)
	f.writeUntil("the copy has resumed", random, rowCount, func(status *workflow.Status) bool { return status.CopiedBytes > 0 })
	f.waitUntilVacuumed(f.layouts[0][0], writeRows)

	f.setThrottle(shardmap.Throttle{MinRate: shardmap.UnlimitedRate, MaxSnapshotAge: time.Second})
	f.submitRequest(shardmap.CommandVerify, 0)
	f.writeUntil("the move is verified", random, rowCount, isRequestDone)
	f.runRequest(shardmap.CommandVerify, 0)
	f.requireLayoutsEqualOracle()
	for _, shard := range f.layouts[0] {
		require.EqualValues(t, 1, f.readGeneration(shard), "the copy started over")
	}
}

func TestWorkflow_StopsBeforeADiskIsFull(t *testing.T) {
	t.Parallel()
	const rowCount = 2000
	f, random := newFixture(t, formatInvoiceSchema(rowCount)), rand.New(rand.NewPCG(6, 0))
	var fileSystem unix.Statfs_t
	require.NoError(t, unix.Statfs(os.TempDir(), &fileSystem))
	freeBytes, source := int64(fileSystem.Bavail)*fileSystem.Bsize, f.layouts[0][0]
	f.startMove()
	f.setPaused(true)
	f.waitUntil("the streams are open", f.isCopying)

	// Below the reserve, nothing is copied and the log is still followed.
	f.setThrottle(shardmap.Throttle{DiskReserveBytes: freeBytes * 7 / 5})
	f.waitUntil("the status names the host", func(status *workflow.Status) bool {
		return strings.Contains(status.BlockedReason, "disk space") && strings.Contains(status.BlockedReason, source)
	})
	f.setPaused(false)
	f.writeUntil("a change is in an inbox", random, rowCount, func(*workflow.Status) bool {
		return f.queryTexts(f.conns[f.layouts[1][0]], "SELECT (count(*) > 20)::text FROM pgrekey.inbox")[0] == "true"
	})
	require.Zero(t, f.getStatus().CopiedBytes)

	// Below half of it, the streams stop, and a slot that retains much WAL is dropped.
	f.setThrottle(shardmap.Throttle{DiskReserveBytes: freeBytes * 4})
	f.waitUntil("the streams have stopped", func(status *workflow.Status) bool {
		return findSource(status, source).State == workflow.StateStarting
	})
	f.writeUntil("the slot is dropped", random, rowCount, func(*workflow.Status) bool {
		f.executeSQL(f.conns[source], "SELECT pg_logical_emit_message(true, 'padding', repeat('x', 1 << 24))")
		return len(f.queryTexts(f.conns[source], "SELECT slot_name::text FROM pg_replication_slots")) == 0
	})

	f.setThrottle(shardmap.Throttle{})
	f.runRequest(shardmap.CommandVerify, 0)
	f.requireLayoutsEqualOracle()
	require.EqualValues(t, 1, f.readGeneration(f.layouts[0][1]), "a source that retained little WAL started over")
}

func TestWorkflow_SetThrottle(t *testing.T) {
	t.Parallel()
	store := &memoryStore{view: shardmap.NewView(&shardmap.State{Map: &shardmap.Map{}})}
	setThrottle := func(change workflow.ThrottleChange) (shardmap.Throttle, error) {
		return (&workflow.Workflow{Store: store}).SetThrottle(t.Context(), store.view.GetState().Map.Epoch, change)
	}
	limits, err := setThrottle(workflow.ThrottleChange{Limits: shardmap.Throttle{MaxRate: 1e6}})
	require.NoError(t, err)
	require.EqualValues(t, 1e6, limits.MinRate, "the default floor must give way")

	_, err = setThrottle(workflow.ThrottleChange{Limits: shardmap.Throttle{MinRate: 2e6}})
	require.ErrorContains(t, err, "above the maximum rate")
	limits, err = setThrottle(workflow.ThrottleChange{Limits: shardmap.Throttle{MaxSnapshotAge: time.Minute}})
	require.NoError(t, err)
	require.Equal(t, shardmap.Throttle{MaxRate: 1e6, MaxSnapshotAge: time.Minute}.WithDefaults(), limits)

	limits, err = setThrottle(workflow.ThrottleChange{IsReset: true})
	require.NoError(t, err)
	require.Equal(t, shardmap.Throttle{}.WithDefaults(), limits)
}
