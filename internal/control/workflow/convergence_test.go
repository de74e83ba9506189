package workflow_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/control/workflow"
	"github.com/pgrekey/pgrekey/internal/model/shardmap"
)

const (
	// hotTenantID has all rows of the tests below, so that one source feeds one destination.
	hotTenantID = 7
	// hotWriteRate is the row changes per second of a hot shard.
	hotWriteRate = 11_000
)

// newHotFixture returns a fixture whose first old shard has the counters 0 to hotWriteRate - 1.
func newHotFixture(t *testing.T) *fixture {
	f := newFixture(t, "CREATE TABLE counters (id bigint PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, "+
		"total bigint NOT NULL DEFAULT 0, body text)")
	f.writeHotRows(fmt.Sprintf("INSERT INTO counters SELECT id, :customer, :tenant FROM generate_series(0, %d) AS id", hotWriteRate-1))
	return f
}

// writeHotRows runs statements on the first old shard, with its customer for :customer and hotTenantID for :tenant.
func (f *fixture) writeHotRows(statements string) {
	f.t.Helper()
	customerID := f.findCustomer(0)
	f.write(customerID, hotTenantID,
		strings.NewReplacer(":customer", fmt.Sprint(customerID), ":tenant", fmt.Sprint(hotTenantID)).Replace(statements))
}

func (f *fixture) findHotDestination() string {
	target := f.getMap().Move.Target
	return target.Shards[target.FindShardIndex(computeID(hotTenantID).First)]
}

// startHotWrites updates each counter once per second, or as often as the machine allows, until stop is called.
func (f *fixture) startHotWrites() (stop func()) {
	const transactionsPerSecond = 50
	conns := []*pgx.Conn{connectAsApplication(f.t, f.servers[f.layouts[0][0]]), f.oracle}
	return f.runInBackground(func(ctx context.Context) {
		for round, dueTime := 0, time.Now(); timeutil.Sleep(ctx, time.Until(dueTime)) == nil && ctx.Err() == nil; round++ {
			const rowCount = hotWriteRate / transactionsPerSecond
			for _, conn := range conns {
				_, err := conn.Exec(context.WithoutCancel(ctx), "UPDATE counters SET total = total + 1 WHERE id >= $1 AND id < $1 + $2",
					round%transactionsPerSecond*rowCount, rowCount)
				assert.NoError(f.t, err)
			}
			dueTime = dueTime.Add(time.Second / transactionsPerSecond)
		}
	})
}

// waitForHotSource returns the first status of the first old shard's stream for which condition holds.
func (f *fixture) waitForHotSource(description string, condition func(workflow.SourceStatus) bool) (source workflow.SourceStatus) {
	f.t.Helper()
	f.waitUntil(description, func(status *workflow.Status) bool {
		source = findSource(status, f.layouts[0][0])
		// An agent that misses one status request counts as lagging without limit.
		return source.State != workflow.StateUnreachable && condition(source)
	})
	return source
}

func hasConverged(source workflow.SourceStatus) bool {
	return source.State == workflow.StateStreaming && source.ConvergeSeconds != nil && *source.ConvergeSeconds == 0
}

// With $PGREKEY_TEST_FULL_SIZE, the pause is 60 s.
func TestWorkflow_ReportsTheLagOfAPausedApplier(t *testing.T) {
	t.Parallel()
	pause := 4 * time.Second
	if os.Getenv("PGREKEY_TEST_FULL_SIZE") != "" {
		pause = time.Minute
	}
	f := newHotFixture(t)
	f.startMove()
	f.waitUntilStreaming()
	destination := f.findHotDestination()
	stopWrites := f.startHotWrites()
	f.waitForHotSource("changes are applied", func(source workflow.SourceStatus) bool { return source.ApplyRate > 0 && source.WriteRate > 0 })

	f.executeSQL(f.conns[destination], "BEGIN; LOCK TABLE counters")
	lagging := f.waitForHotSource("the lag has risen", func(source workflow.SourceStatus) bool { return source.LagSeconds >= pause.Seconds() })
	t.Logf("paused: %+v", lagging)
	require.Contains(t, lagging.DivergenceReason, "shard "+destination)
	require.Nil(t, lagging.ConvergeSeconds)
	require.Greater(t, lagging.WriteRate, lagging.ApplyRate)
	var idle workflow.SourceStatus
	f.waitUntil("the other source has reported", func(status *workflow.Status) bool {
		idle = findSource(status, f.layouts[0][1])
		return idle.State != workflow.StateUnreachable
	})
	require.Empty(t, idle.DivergenceReason)

	f.executeSQL(f.conns[destination], "COMMIT")
	resumeTime := time.Now()
	f.waitForHotSource("the lag falls", func(source workflow.SourceStatus) bool { return source.LagSeconds < lagging.LagSeconds })
	converged := f.waitForHotSource("the stream has converged under load", hasConverged)
	t.Logf("converged after %s: %+v", time.Since(resumeTime), converged)
	require.Less(t, converged.LagSeconds, 1.0)
	require.Empty(t, converged.DivergenceReason)
	require.EqualValues(t, 1, converged.Generation)
	stopWrites()
	f.runRequest(shardmap.CommandVerify, 0)
	f.requireLayoutsEqualOracle()
}

func TestWorkflow_PredictsWhenABacklogIsApplied(t *testing.T) {
	t.Parallel()
	f := newHotFixture(t)
	f.startMove()
	f.waitUntilStreaming()
	// The backlog needs several requests, each of which takes most of a second.
	destination := f.conns[f.findHotDestination()]
	f.executeSQL(destination, formatUpdateTrigger("pg_sleep(0.1)"))
	f.executeSQL(destination, "BEGIN; LOCK TABLE counters") // Without the lock, slow writes would leave no backlog.
	for id := range 50 {
		f.writeHotRows(fmt.Sprintf("UPDATE counters SET body = repeat('x', 1000000) WHERE id = %d", id))
	}
	f.executeSQL(destination, "COMMIT")
	converging := f.waitForHotSource("the stream converges", func(source workflow.SourceStatus) bool {
		// Delivering log without changes also shrinks the backlog, so a prediction can precede the first applied change.
		return source.ConvergeSeconds != nil && *source.ConvergeSeconds > 0 && source.ApplyRate > 0
	})
	require.GreaterOrEqual(t, converging.LagSeconds, 1.0)
	require.Empty(t, converging.DivergenceReason)
	f.waitForHotSource("the stream has converged", hasConverged)
}

// formatUpdateTrigger returns statements that make the applier call function for each counter that it updates.
func formatUpdateTrigger(function string) string {
	return fmt.Sprintf(`CREATE FUNCTION delay_update() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM %s; RETURN NULL; END';
		CREATE TRIGGER delay AFTER UPDATE ON counters FOR EACH ROW EXECUTE FUNCTION delay_update();
		ALTER TABLE counters ENABLE ALWAYS TRIGGER delay`, function)
}

func TestWorkflow_ReportsAnInboxThatDoesNotDrain(t *testing.T) {
	t.Parallel()
	f := newHotFixture(t)
	f.startMove()
	f.setPaused(true)
	f.waitForHotSource("the stream is open", func(source workflow.SourceStatus) bool { return source.State == workflow.StateCopying })
	destination := f.findHotDestination()
	conn := f.conns[destination]
	f.executeSQL(conn, formatUpdateTrigger("pg_advisory_xact_lock_shared(1)"))
	f.executeSQL(conn, "SELECT pg_advisory_lock(1)")
	stopWrites := f.startHotWrites()
	stored := f.waitForHotSource("the inbox has changes", func(source workflow.SourceStatus) bool { return source.InboxChangeCount > 0 })
	require.Nil(t, stored.ConvergeSeconds)

	f.setPaused(false)
	diverging := f.waitForHotSource("the inbox diverges", func(source workflow.SourceStatus) bool {
		return strings.Contains(source.DivergenceReason, "shard "+destination+" drains its inbox")
	})
	require.Equal(t, workflow.StateDraining, diverging.State)
	require.Nil(t, diverging.ConvergeSeconds)
	f.waitForHotSource("the blocked drain does not block the tail", func(source workflow.SourceStatus) bool {
		return source.InboxChangeCount > diverging.InboxChangeCount && source.LagSeconds < 1
	})

	f.executeSQL(conn, "SELECT pg_advisory_unlock(1)")
	require.Zero(t, f.waitForHotSource("the stream has converged under load", hasConverged).InboxChangeCount)
	stopWrites()
	f.writeHotRows("DELETE FROM counters WHERE id = 0")
	f.waitForRowCount(conn, "SELECT id::text FROM counters WHERE id = 0", 0)
	f.requireLayoutsEqualOracle()
}
