package localcluster_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

// A backend that notices its postmaster's death stops waiting for the standbys, which makes its commit
// visible. Another backend, which has a request and has not been scheduled yet, could then read it.
func TestFailover_DeadPostmasterExposesNoUnreplicatedCommit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	primary, _ := cluster.getReplicas()
	admin, writer, reader := openConnection(t, primary.DSN), openConnection(t, cluster.routerDSN), openConnection(t, cluster.routerDSN)
	listPIDs := func(condition string) []int {
		rows, _ := admin.Query(t.Context(), "SELECT pid FROM pg_stat_activity WHERE "+condition)
		pids, err := pgx.CollectRows(rows, pgx.RowTo[int])
		require.NoError(t, err)
		return pids
	}
	const countQuery = "SELECT count(*) FROM items WHERE id = -1"
	var rowCount int
	_, err := writer.Exec(t.Context(), "BEGIN; INSERT INTO items VALUES (-1)")
	require.NoError(t, err)
	require.NoError(t, reader.QueryRow(t.Context(), countQuery).Scan(&rowCount))
	idlePIDs := listPIDs("usename <> current_user AND state = 'idle'")
	sendSignal(t, syscall.SIGSTOP, append(append(listPIDs("backend_type = 'walsender'"), primary.agentPID), idlePIDs...)...)

	commitResult, readResult := make(chan error, 1), make(chan error, 1)
	readCtx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	go func() {
		_, err := writer.Exec(t.Context(), "COMMIT")
		commitResult <- err
	}()
	go func() { readResult <- reader.QueryRow(readCtx, countQuery).Scan(&rowCount) }()
	waitUntil(t, "the commit waits for the standbys", func() bool { return len(listPIDs("wait_event = 'SyncRep' AND query = 'COMMIT'")) > 0 })
	sendSignal(t, syscall.SIGKILL, primary.PID)
	time.Sleep(100 * time.Millisecond)
	sendSignal(t, syscall.SIGCONT, idlePIDs...)
	readErr := <-readResult
	sendSignal(t, syscall.SIGCONT, primary.agentPID)

	require.Error(t, <-commitResult)
	cluster.insertRows(1)
	if readErr == nil {
		require.LessOrEqual(t, rowCount, requireValue[int](t, cluster.routerDSN, countQuery), "a read returned a row that the failover lost")
	}
}
