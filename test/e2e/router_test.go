package e2e_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/demo/tempcluster"
	"github.com/pgrekey/pgrekey/internal/demo/workload"
	"github.com/pgrekey/pgrekey/test/harness"
)

// sendRequest writes sql for the document id to the socket of conn. receiveTotal waits for the reply.
func (f *fixture) sendRequest(conn *pgx.Conn, sql string, id int64) (receiveTotal func() string) {
	f.t.Helper()
	var parameters [][]byte
	for _, argument := range f.documents[id].listKeyArguments() {
		parameters = append(parameters, []byte(formatInteger(argument.(int64))))
	}
	pipeline := conn.PgConn().StartPipeline(f.ctx)
	pipeline.SendQueryParams(sql, parameters, nil, nil, nil)
	require.NoError(f.t, pipeline.Sync())
	return func() string {
		reader, err := pipeline.GetResults()
		require.NoError(f.t, err)
		result := reader.(*pgconn.ResultReader).Read()
		require.NoError(f.t, result.Err)
		require.NoError(f.t, pipeline.Close())
		require.Len(f.t, result.Rows, 1)
		return string(result.Rows[0][0])
	}
}

func TestRouter_PausedThroughAMoveNeitherServesNorAppliesOnItsOldMap(t *testing.T) {
	f := startFixture(t, oldShardCount, workload.ShapeText)
	routers := f.getClusterStatus().Routers
	load := testLoad
	load.DSNs = []string{routers[0].DSN}
	require.NoError(t, f.StartLoad(f.ctx, load))
	liveConn := f.connectRouter(0)
	ids := f.insertDocuments(liveConn)
	// The paused router has pooled connections, cached plans and a client connection for each request.
	pausedConns := map[int64]*pgx.Conn{}
	for _, id := range ids {
		pausedConns[id] = f.openConnection(routers[1].DSN)
		f.incrementDocument(pausedConns[id], id)
		f.requireTotal(pausedConns[id], selectTotalSQL, id)
	}
	resumeRouter, err := harness.PauseProcess(routers[1].PID)
	require.NoError(t, err)
	defer resumeRouter()

	writtenIDs, readIDs := ids[:len(ids)/2], ids[len(ids)/2:]
	replies := map[int64]func() string{}
	for _, id := range writtenIDs {
		replies[id] = f.sendRequest(pausedConns[id], incrementDocumentSQL, id)
	}
	f.runScript("run; retire --yes")
	retiredDocuments := f.readDocuments(tempcluster.LayoutRetired)
	for _, id := range ids {
		f.incrementDocument(liveConn, id)
	}
	for _, id := range readIDs {
		replies[id] = f.sendRequest(pausedConns[id], selectTotalSQL, id)
	}

	resumeRouter()
	for _, id := range writtenIDs {
		f.recordIncrements(id, 1)
	}
	for id, receiveTotal := range replies {
		require.Equal(t, formatInteger(f.documents[id].Total), receiveTotal(), "%+v", f.documents[id])
	}
	require.Equal(t, retiredDocuments, f.readDocuments(tempcluster.LayoutRetired))
	f.startLoad()
	f.requireMatch(tempcluster.LayoutCurrent, newShardCount)
}
