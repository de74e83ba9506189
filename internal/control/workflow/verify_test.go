package workflow_test

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/datapath/digest"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// formatEventSchema returns a table without a key that has identical rows.
func formatEventSchema(rowCount int) string {
	return fmt.Sprintf(`CREATE TABLE events (customer_id bigint NOT NULL, tenant_id bigint NOT NULL, name text);
		INSERT INTO events SELECT id %% 50, id %% 37, 'old' FROM generate_series(1, %d) AS id;`, rowCount)
}

// startWriters repeats each of templates on a connection of its own to shard, with 1 to 200 as its argument. The oracle gets no write.
func (f *fixture) startWriters(shard string, templates ...string) (stop func()) {
	var stops []func()
	for _, template := range templates {
		conn := connectAsApplication(f.t, f.servers[shard])
		stops = append(stops, f.runInBackground(func(ctx context.Context) {
			for count := 0; ctx.Err() == nil; count++ {
				if _, err := conn.Exec(context.WithoutCancel(ctx), fmt.Sprintf(template, 1+count%200)); !assert.NoError(f.t, err) {
					return
				}
				time.Sleep(time.Millisecond)
			}
		}))
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

// corruptLayout runs statement on each shard of a layout, past the fence and without replication to the other layout.
func (f *fixture) corruptLayout(layoutIndex int, statement string) {
	for _, shard := range f.layouts[layoutIndex] {
		f.executeSQL(f.conns[shard], "SET LOCAL session_replication_role = replica; "+statement)
	}
}

func (f *fixture) requireRequestError(command shardmap.Command, expectedTexts ...string) {
	f.t.Helper()
	f.submitRequest(command, 100)
	actual := f.waitForRequest()
	for _, expected := range expectedTexts {
		require.Regexp(f.t, expected, actual)
	}
}

// formatScanProgressQuery returns a query for the stored progress of a verification that began after the last request.
func (f *fixture) formatScanProgressQuery() string {
	return fmt.Sprint("SELECT scan_progress::text FROM pgrekey.verification WHERE scan_progress IS NOT NULL AND id > ",
		f.getMap().Move.Request.ID)
}

func (f *fixture) listLayoutRows(layoutIndex int, query string) (rows []string) {
	for _, shard := range f.layouts[layoutIndex] {
		rows = append(rows, f.queryTexts(f.conns[shard], query)...)
	}
	return slices.Sorted(slices.Values(rows))
}

func TestVerification_RaisesNoFalseAlarmAndNamesABusyRow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(2000)+formatEventSchema(2000))
	var stops []func()
	for shardIndex, shard := range f.layouts[0] {
		customerID := f.findCustomer(shardIndex)
		stops = append(stops, f.startWriters(shard,
			"UPDATE invoices SET total = %d WHERE id = 300",
			"UPDATE invoices SET total = total + 1, tenant_id = (tenant_id + 1) %% 37 WHERE id = %d",
			fmt.Sprintf("INSERT INTO events VALUES (%d, %%d %%%% 37, 'new')", customerID),
			"DELETE FROM events WHERE ctid = (SELECT ctid FROM events WHERE name = 'new' AND tenant_id = %d LIMIT 1)"))
	}
	f.startMove()
	for range 5 {
		f.runRequest(shardmap.CommandVerify, 0)
	}
	// The stream omits an unchanged out-of-line value, so it does not repair this one.
	f.corruptLayout(1, "UPDATE invoices SET body = create_body(0) WHERE id = 300")
	for range 3 {
		f.requireRequestError(shardmap.CommandVerify, `invoices" \(1 ranges\)\n  row \(id=300, .* differs between .*\n.pgrekey reshard resync`)
	}
	f.corruptLayout(1, "UPDATE invoices SET body = create_body(300) WHERE id = 300")
	for _, stop := range stops {
		stop()
	}
	f.runRequest(shardmap.CommandVerify, 0)
	const rowQuery = "SELECT md5(invoices::text) FROM invoices UNION ALL SELECT events::text FROM events"
	require.Equal(t, f.listLayoutRows(0, rowQuery), f.listLayoutRows(1, rowQuery))
}

func TestVerification_NamesEachKindOfDifference(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(200)+formatEventSchema(200))
	f.startMove()
	f.waitUntilStreaming()
	f.corruptLayout(1, `UPDATE invoices SET total = -1 WHERE id = 1; DELETE FROM invoices WHERE id = 2; INSERT INTO invoices VALUES (-3, 1, 1);
		INSERT INTO events SELECT * FROM events WHERE customer_id = 4 AND tenant_id = 4; DELETE FROM events WHERE customer_id = 5 AND tenant_id = 5`)
	f.requireRequestError(shardmap.CommandCutover,
		`row \(id=1, .* differs between`, `row \(id=2, .* missing from the new layout`,
		`row \(id=-3, .* missing from the old layout`, `row \(id=-3, .* belongs on another shard`,
		`row \(customer_id=4, .* occurs 1 times in the old layout and 2 times`, `row \(customer_id=5, .* missing from the new layout`)
	require.Zero(t, f.getStatus().MovedRangeCount)
}

func TestVerification_ContinuesAfterRestartsOfEveryAgent(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(40000))
	f.setThrottle(shardmap.Throttle{MinRate: shardmap.UnlimitedRate})
	f.startMove()
	f.waitUntilStreaming()
	f.corruptLayout(1, "DELETE FROM invoices WHERE id IN (1, 40000)")
	f.setThrottle(shardmap.Throttle{MaxRate: 3e5})
	f.submitRequest(shardmap.CommandVerify, 0)
	progressQuery := f.formatScanProgressQuery()
	source := f.layouts[0][0]
	f.waitForRowCount(f.conns[source], progressQuery, 1)
	id, earlierCount := f.getMap().GetVerification().ID, int64(0)
	for _, shard := range slices.Concat(f.layouts[:]...) {
		f.stopAgent[shard]()
		if shard == source {
			earlierCount = f.countScannedRows(source)
		}
		f.startAgent(shard)
	}
	f.setThrottle(shardmap.Throttle{MinRate: shardmap.UnlimitedRate})
	f.waitUntil("the verification has ended", func(status *workflow.Status) bool {
		running := f.getMap().GetVerification()
		require.True(t, running == nil || running.ID == id, "the verification started over")
		return status.Request.IsDone
	})
	require.Contains(t, f.waitForRequest(), "row (id=1, ")
	require.Contains(t, f.waitForRequest(), "row (id=40000, ")
	scannedCount := f.countScannedRows(source) - earlierCount
	require.Less(t, scannedCount, int64(len(f.queryTexts(f.conns[source], "SELECT id::text FROM invoices"))), "the scan started over")
}

func TestVerification_ReadsAheadOfABlockedFollowerButStoresNoProgress(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(200))
	f.startMove()
	f.waitUntilStreaming()
	source, blockedFollower, otherFollower := f.layouts[0][0], f.layouts[1][0], f.layouts[1][1]
	// Only the first chunk of source has rows of blockedFollower, and each chunk takes one round.
	tenantID := f.queryTexts(f.conns[otherFollower], "SELECT min(tenant_id)::text FROM invoices")[0]
	f.executeSQL(connectAsApplication(t, f.servers[source]), fmt.Sprintf(
		"INSERT INTO invoices SELECT id, %d, %s, id, 0, create_body(id) FROM generate_series(201, 16000) AS id", f.findCustomer(0), tenantID))
	f.waitForRowCount(f.conns[otherFollower], "SELECT id::text FROM invoices WHERE id = 16000", 1)
	lock := f.servers[blockedFollower].Connect(t)
	f.executeSQL(lock, "BEGIN; LOCK pgrekey.digest_batch IN SHARE MODE")
	f.setThrottle(shardmap.Throttle{MaxRate: 4e5})
	f.submitRequest(shardmap.CommandVerify, 0)

	// Each other source has one round, so source has sent at least three.
	f.waitForRowCount(f.conns[otherFollower], fmt.Sprintf(`SELECT '' FROM pgrekey.digest_batch WHERE get_byte(digests, 0) = %d
		HAVING count(DISTINCT xmin::text) >= %d`, digest.KindOwner, len(f.layouts[0])+2), 1)
	require.Empty(t, f.queryTexts(f.conns[source], "SELECT scan_progress::text FROM pgrekey.verification WHERE scan_progress IS NOT NULL"))
	f.executeSQL(lock, "COMMIT")
	require.Empty(t, f.waitForRequest())
}

func TestVerification_DoesNotWaitForAWritingTransaction(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(300)+formatEventSchema(300))
	f.startMove()
	f.waitUntilStreaming()
	for _, shard := range f.layouts[0] {
		f.executeSQL(connectAsApplication(t, f.servers[shard]), "BEGIN; UPDATE invoices SET total = 1; DELETE FROM events")
	}
	f.corruptLayout(1, "UPDATE invoices SET total = 1 WHERE id = 7")
	f.requireRequestError(shardmap.CommandVerify, `differ\ntable .*invoices" \(1 ranges\)\n  row \(id=7, .*\n.pgrekey`)
}

func TestWorkflow_MovesNoRangeOntoRowsThatDifferOrWereCopiedAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(200))
	f.startMove()
	f.runRequest(shardmap.CommandCutover, 100)
	f.corruptLayout(0, "DELETE FROM invoices WHERE id = 42")
	for _, command := range []shardmap.Command{
		shardmap.CommandVerify, shardmap.CommandRollback, shardmap.CommandAbort, shardmap.CommandCutover,
	} {
		f.requireRequestError(command, `row \(id=42, .* missing from the old layout`)
	}
	require.Equal(t, 1, f.getStatus().MovedRangeCount, "the other ranges roll back")

	// The loss of a slot repairs the row. A rollback must still verify the new copy.
	owner := f.getMap().Move.Target.ListShards(f.getMap().Move.Moved.ListRanges())[0]
	recopy := func(shard string) {
		generation := f.readGeneration(shard)
		f.stopAgent[shard]()
		f.executeSQL(f.conns[shard], `SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots;
			SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots`)
		f.startAgent(shard)
		f.waitUntil("the shard is copied again", func(status *workflow.Status) bool {
			return findSource(status, shard).Generation > generation && findSource(status, shard).State == workflow.StateStreaming
		})
		require.False(t, f.getStatus().IsVerified)
	}
	recopy(owner)
	require.Contains(t, f.getStatus().Mismatch, "row (id=42, ")
	f.runRequest(shardmap.CommandVerify, 0)
	require.Empty(t, f.getStatus().Mismatch)
	recopy(owner)
	f.corruptLayout(0, "DELETE FROM invoices WHERE id = 42")
	f.requireRequestError(shardmap.CommandRollback, `row \(id=42, `)

	// An abort that skips the verification repairs the row instead.
	_, err := f.workflow.SubmitRequest(t.Context(), f.getMap().Epoch, shardmap.Request{Command: shardmap.CommandAbort, SkipVerification: true})
	require.NoError(t, err)
	require.Empty(t, f.waitForRequest())
	f.requireLayoutsEqualOracle()
}

// A commit whose record precedes the start of the slot is not decoded, so the copy has to wait until it is visible.
func TestWorkflow_CopiesACommitThatStallsWhileTheSlotIsCreated(t *testing.T) {
	t.Parallel()
	f := newFixture(t, formatInvoiceSchema(10)+formatEventSchema(10))
	source := f.layouts[0][0]
	f.startMove()
	f.waitUntilStreaming()
	admin, server := f.conns[source], f.servers[source]
	first, second, writer := server.Connect(t), server.Connect(t), connectAsApplication(t, server)
	const waiterQuery = "SELECT mode FROM pg_locks WHERE NOT granted AND transactionid = '%s'"

	// A new slot waits for two successive sets of running transactions, but not for those that begin later.
	f.executeSQL(first, "BEGIN")
	f.executeSQL(second, "BEGIN")
	firstID := f.queryTexts(first, "SELECT pg_current_xact_id()::text")[0]
	f.submitResynchronization([]string{source})
	f.waitForRowCount(admin, fmt.Sprintf(waiterQuery, firstID), 1)
	secondID := f.queryTexts(second, "SELECT pg_current_xact_id()::text")[0]
	f.executeSQL(first, "COMMIT")
	f.waitForRowCount(admin, fmt.Sprintf(waiterQuery, secondID), 1)

	inserts := fmt.Sprintf("INSERT INTO invoices VALUES (42, %d, 7); INSERT INTO events VALUES (%[1]d, 7, 'stalled')", f.findCustomer(0))
	postgrestest.SetStandbyNames(t, admin, "absent")
	writerPID, commit := int(writer.PgConn().PID()), writer.PgConn().Exec(t.Context(), inserts)
	f.waitForRowCount(admin, fmt.Sprintf("SELECT state FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND pid = %d", writerPID), 1)
	require.NoError(t, syscall.Kill(writerPID, syscall.SIGSTOP))
	postgrestest.SetStandbyNames(t, admin, "")
	f.executeSQL(second, "COMMIT")
	f.waitForRowCount(admin, "SELECT plugin::text FROM pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL", 1)
	time.Sleep(2 * time.Second)
	require.NoError(t, syscall.Kill(writerPID, syscall.SIGCONT))
	require.NoError(t, commit.Close())

	f.executeSQL(f.oracle, inserts)
	f.runRequest(shardmap.CommandVerify, 0)
	f.requireLayoutsEqualOracle()
}
