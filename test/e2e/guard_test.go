package e2e_test

import (
	"context"
	"encoding/json"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/base/timeutil"
	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
)

const (
	gaugeSchema = `CREATE TABLE gauges (customer_id bigint NOT NULL, tenant_id bigint NOT NULL, account_id bigint NOT NULL,
		PRIMARY KEY (customer_id, tenant_id, account_id));`
	gaugeCount     = 200
	gaugeCondition = " FROM gauges WHERE customer_id = $1 AND tenant_id = $1 AND account_id = $1"
	// These statements are slow, or fail, on the servers whose ports are in $2.
	slowGaugeSQL    = "SELECT pg_sleep(CASE WHEN current_setting('port')::int = ANY ($2) THEN 0.25 ELSE 0 END) AS slow" + gaugeCondition
	failingGaugeSQL = "SELECT 1 / (current_setting('port')::int <> ALL ($2))::int AS failing" + gaugeCondition
	healthyGaugeSQL = "SELECT cardinality($2::int[]) AS healthy" + gaugeCondition
)

// startGaugeMove returns a streaming move, and the ports of its new primaries.
func startGaugeMove(t *testing.T) (f *fixture, newPorts []int32) {
	f = startFixture(t, oldShardCount, workload.ShapeText, gaugeSchema)
	conn := f.connectRouter(0)
	for key := range gaugeCount {
		f.executeSQL(conn, "INSERT INTO gauges VALUES ($1, $1, $1)", key)
	}
	f.runScript("start")
	f.waitUntilStreaming()
	return f, queryColumn[int32](f, f.connectPrimaries(tempcluster.LayoutTarget), "SELECT current_setting('port')::int")
}

// repeatStatement runs sql for each gauge in turn until stop is called or the test ends. It returns after 10 executions for each connection.
func (f *fixture) repeatStatement(connectionCount int, sql string, arguments ...any) (stop func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	var clients sync.WaitGroup
	var executionCount atomic.Int64
	routers := f.getClusterStatus().Routers
	for index := range connectionCount {
		conn := f.openConnection(routers[index%len(routers)].DSN)
		clients.Go(func() {
			for timeutil.Sleep(ctx, 10*time.Millisecond) == nil {
				allArguments := append([]any{executionCount.Add(1) % gaugeCount}, arguments...)
				if index%2 == 1 {
					allArguments = append([]any{pgx.QueryExecModeSimpleProtocol}, allArguments...)
				}
				_, _ = conn.Exec(ctx, sql, allArguments...) // The commands under test report the errors.
			}
		})
	}
	stop = func() { cancel(); clients.Wait() }
	f.t.Cleanup(stop)
	f.waitUntil("the clients have run "+sql, func() bool { return executionCount.Load() > int64(10*connectionCount) })
	return stop
}

func TestCutover_GuardFindsSlowAndFailingStatements(t *testing.T) {
	f, newPorts := startGaugeMove(t)
	runReshard := func(arguments ...string) ([]byte, error) {
		output, err := f.RunCommand(f.ctx, append([]string{"reshard"}, arguments...)...)
		t.Logf("%v: %s%v", arguments, output, err)
		return output, err
	}
	f.repeatStatement(2, healthyGaugeSQL, newPorts)
	stopLookups := f.repeatStatement(2, "SELECT count(*) AS by_lookup FROM gauges WHERE customer_id = $1")
	stopFanOuts := f.repeatStatement(2, "SELECT count(*) AS fan_out FROM gauges WHERE account_id = $1")
	f.repeatStatement(2, failingGaugeSQL, newPorts)

	output, err := runReshard("mirror", "--percent", "50", "--duration", "3s", "--json")
	require.NoError(t, err)
	var mirrored struct {
		Statements []struct {
			Text           string  `json:"text"`
			ExecutionCount int64   `json:"execution_count"`
			ErrorCode      string  `json:"error_code"`
			NewMedianMS    float64 `json:"new_median_ms"`
		}
	}
	require.NoError(t, json.Unmarshal(output, &mirrored))
	var texts string
	for _, statement := range mirrored.Statements {
		require.Positive(t, statement.ExecutionCount)
		if texts += statement.Text; statement.NewMedianMS == 0 {
			require.Contains(t, statement.Text, "failing")
			require.Equal(t, "22012", statement.ErrorCode)
		} else {
			require.Empty(t, statement.ErrorCode, statement.Text)
			require.NotContains(t, statement.Text, "failing")
		}
	}
	for _, name := range []string{"healthy", "by_lookup", "fan_out", "failing"} {
		require.Contains(t, texts, name)
	}

	// A busy machine can make these much slower on the new layout.
	stopLookups()
	stopFanOuts()
	// Each step is a further chance, so a stall of the machine during one hold does not fail the test.
	_, err = runReshard("cutover", "--step", "25", "--hold", "6s")
	require.ErrorContains(t, err, "the cutover has stopped")
	require.ErrorContains(t, err, "100% errors (22012) instead of")
	require.NotContains(t, err.Error(), "healthy")
	status := f.getMoveStatus()
	require.Positive(t, status.MovedRangeCount)
	require.Zero(t, status.MovedRangeCount%(status.RangeCount/4))
	_, err = runReshard("mirror")
	require.ErrorContains(t, err, "only while no range is moved")

	_, err = runReshard("rollback")
	require.NoError(t, err)
	f.repeatStatement(16, slowGaugeSQL, newPorts)
	_, err = runReshard("cutover", "--step", "25", "--hold", "6s", "--on-regression", "rollback")
	require.ErrorContains(t, err, "the cutover was rolled back")
	require.Zero(t, f.getMoveStatus().MovedRangeCount)

	startTime := time.Now()
	_, err = runReshard("cutover", "--step", "50", "--hold", "3s", "--on-regression", "continue")
	require.NoError(t, err)
	require.Greater(t, time.Since(startTime), 2*3*time.Second)
	require.Equal(t, status.RangeCount, f.getMoveStatus().MovedRangeCount)

	for expected, arguments := range map[string][]string{
		"use at least 3s": {"--hold", "1s"}, "needs --hold": {"--step", "10"}, "use stop, rollback or continue": {"--on-regression", "retry"},
	} {
		_, err = runReshard(append([]string{"cutover"}, arguments...)...)
		require.ErrorContains(t, err, expected)
	}
}

func TestCutover_GuardStopsAfterASlowStep(t *testing.T) {
	f, newPorts := startGaugeMove(t)
	f.repeatStatement(16, slowGaugeSQL, newPorts)
	arguments := []string{"reshard", "cutover", "--step", "25", "--hold", "6s"}
	if os.Getenv("PGREKEY_TEST_FULL_SIZE") != "" { // Without a hold, the evidence takes a minute.
		f.runScript("cutover --percent 50")
		f.waitForDuration(time.Minute)
		arguments = arguments[:2]
	}
	_, err := f.RunCommand(f.ctx, arguments...)
	t.Log(err)
	require.Error(t, err)
	require.Regexp(t, `median 2\d\d\.\d ms instead of .* executions: SELECT pg_sleep`, err.Error())
}
