package e2e_test

import (
	"bufio"
	"bytes"
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// insertInSteps sends Parse, Describe, Flush, then Bind, Execute, Flush, then Sync, and calls the functions in between.
func (f *fixture) insertInSteps(conn *pgx.Conn, owner int64, afterDescribe, afterExecute func()) int64 {
	f.t.Helper()
	pipeline := conn.PgConn().StartPipeline(f.ctx)
	flush := func() any {
		pipeline.SendFlushRequest()
		require.NoError(f.t, pipeline.Flush())
		result, err := pipeline.GetResults()
		require.NoError(f.t, err)
		return result
	}
	pipeline.SendPrepare("", insertDocumentSQL, nil)
	require.Len(f.t, flush().(*pgconn.StatementDescription).ParamOIDs, 4)
	afterDescribe()

	ownerText := []byte(formatInteger(owner))
	pipeline.SendQueryPrepared("", [][]byte{ownerText, ownerText, ownerText, []byte("body")}, nil, nil)
	result := flush().(*pgconn.ResultReader).Read()
	require.NoError(f.t, result.Err)
	afterExecute()

	require.NoError(f.t, pipeline.Sync())
	require.NoError(f.t, pipeline.Close())
	row := newDocument(owner, "body")
	var err error
	row.ID, err = strconv.ParseInt(string(result.Rows[0][0]), 10, 64)
	require.NoError(f.t, err)
	f.recordInsert(row)
	return row.ID
}

// requireFailedPipelineLeavesNothing sends an insert and a division by zero before one Sync.
func (f *fixture) requireFailedPipelineLeavesNothing(conn *pgx.Conn, id int64) {
	f.t.Helper()
	row := f.documents[id]
	batch := &pgx.Batch{}
	batch.Queue(insertDocumentSQL, row.CustomerID, row.TenantID, row.AccountID, "rolled back")
	batch.Queue("UPDATE documents SET total = 1 / (total - total)"+documentCondition, row.listKeyArguments()...)
	require.Equal(f.t, "22012", postgres.GetSQLState(conn.SendBatch(f.ctx, batch).Close()))
	require.Empty(f.t, queryColumn[int64](f, []*pgx.Conn{conn}, "SELECT id FROM documents WHERE body = 'rolled back'"))
}

func TestDrivers_ExtendedProtocolPausesAcrossACut(t *testing.T) {
	f := startLoadedFixture(t)
	f.runScript("start --wait; verify")
	conn, otherConn, primaries := f.connectRouter(0), f.connectRouter(1), f.connectPrimaries(tempcluster.LayoutCurrent)

	var cutover <-chan error
	id := f.insertInSteps(conn, 1, func() {}, func() {
		cutover = f.startScript("cutover")
		f.waitUntilFreezeBlocks(primaries)
		f.waitForDuration(200 * time.Millisecond)
	})
	f.requireTotal(otherConn, selectTotalSQL, id)
	f.requireFailedPipelineLeavesNothing(conn, id)
	require.NoError(t, <-cutover)

	f.runScript("rollback")
	id = f.insertInSteps(conn, 2, func() { f.runScript("cutover") }, func() {})
	f.requireTotal(otherConn, selectTotalSQL, id)
	f.requireFailedPipelineLeavesNothing(conn, id)
	f.requireMatchAfterCutoverAndAbort()
}

func (f *fixture) createClientCommand(program string, arguments ...string) *exec.Cmd {
	f.t.Helper()
	installation, err := postgres.FindInstallation()
	require.NoError(f.t, err)
	return exec.CommandContext(f.ctx, installation.GetProgramPath(program), append(arguments, f.getClusterStatus().Routers[0].DSN)...)
}

// startPgbench increments the document id in queryMode. stop ends the run and records the increments.
func (f *fixture) startPgbench(queryMode string, id int64) (stop func()) {
	f.t.Helper()
	const condition = " WHERE id = :id AND customer_id = :owner AND tenant_id = :owner AND account_id = :owner;\n"
	command := f.createClientCommand("pgbench", "--no-vacuum", "--client=2", "--rate=50", "--time=3600", "--file=-", "--protocol="+queryMode,
		"--define=id="+formatInteger(id), "--define=owner="+formatInteger(f.documents[id].CustomerID))
	command.Stdin = strings.NewReader("BEGIN;\nUPDATE documents SET total = total + 1" + condition +
		"END;\nSELECT total FROM documents" + condition)
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	require.NoError(f.t, command.Start())
	return func() {
		// pgbench implements --time with this signal, so it finishes its transactions and reports.
		require.NoError(f.t, command.Process.Signal(syscall.SIGALRM))
		require.NoError(f.t, command.Wait(), &output)
		require.Contains(f.t, output.String(), "number of failed transactions: 0 ")
		match := regexp.MustCompile(`actually processed: ([1-9]\d*)`).FindStringSubmatch(output.String())
		require.NotNil(f.t, match, &output)
		transactionCount, err := strconv.ParseInt(match[1], 10, 64)
		require.NoError(f.t, err)
		f.recordIncrements(id, transactionCount)
	}
}

func TestDrivers_PsqlAndPgbenchStayConnectedThroughAMove(t *testing.T) {
	f := startLoadedFixture(t)
	ids := f.insertDocuments(f.connectRouter(0))
	var stopFunctions []func()
	for index, queryMode := range []string{"simple", "extended", "prepared"} {
		stopFunctions = append(stopFunctions, f.startPgbench(queryMode, ids[index]))
	}
	psql := f.createClientCommand("psql", "--no-psqlrc", "--quiet", "--no-align", "--tuples-only", "--set=ON_ERROR_STOP=1")
	input, err := psql.StdinPipe()
	require.NoError(t, err)
	output, err := psql.StdoutPipe()
	require.NoError(t, err)
	psql.Stderr = psql.Stdout
	require.NoError(t, psql.Start())
	lines := bufio.NewScanner(output)
	requireOutput := func(expected, sql string) {
		_, err := fmt.Fprintln(input, sql+";")
		require.NoError(t, err)
		require.True(t, lines.Scan(), "psql exited during %s", sql)
		require.Equal(t, expected, lines.Text(), sql)
	}

	id := ids[len(stopFunctions)]
	for _, script := range []string{"plan", "start", "start --wait", "verify; cutover --percent 50", "cutover", "retire --yes"} {
		f.runScript(script)
		f.recordIncrements(id, 1)
		total, owner := formatInteger(f.documents[id].Total), f.documents[id].CustomerID
		requireOutput(total, fmt.Sprintf("UPDATE documents SET total = total + 1 WHERE customer_id = %d RETURNING total", owner))
		requireOutput(total, fmt.Sprintf("SELECT total FROM documents WHERE tenant_id = %d AND account_id = %[1]d", owner))
		requireOutput(fmt.Sprintf("%d|1|%[1]d", spreadDocumentCount), "SELECT count(*), min(tenant_id), max(tenant_id) FROM documents")
	}
	require.NoError(t, input.Close())
	require.NoError(t, psql.Wait())
	for _, stop := range stopFunctions {
		stop()
	}
	f.requireMatch(tempcluster.LayoutCurrent, newShardCount)
}
