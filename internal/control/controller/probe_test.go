package controller

import (
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// A diverged standby reports a position of its own timeline, as this replication client does in its second report.
func TestProbeQuery_IgnoresAStandbyThatReplayedMoreThanItWasSent(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	admin := server.Connect(t)
	postgrestest.SetStandbyNames(t, admin, "ANY 1 (standby)")
	connConfig := server.Connector.BuildConfig(server.Address, postgrestest.Database)
	connConfig.RuntimeParams["replication"], connConfig.RuntimeParams["application_name"] = "database", "standby"
	standby, err := pgconn.ConnectConfig(t.Context(), &connConfig.Config)
	require.NoError(t, err)
	defer standby.Close(t.Context())
	system, err := pglogrepl.IdentifySystem(t.Context(), standby)
	require.NoError(t, err)
	_, err = admin.Exec(t.Context(), "SELECT pg_create_physical_replication_slot('standby')")
	require.NoError(t, err)
	require.NoError(t, pglogrepl.StartReplication(t.Context(), standby, "standby", system.XLogPos,
		pglogrepl.StartReplicationOptions{Mode: pglogrepl.PhysicalReplication}))

	probeAfterReport := func(reportedLSN pglogrepl.LSN) (replayLSN uint64) {
		require.NoError(t, pglogrepl.SendStandbyStatusUpdate(t.Context(), standby, pglogrepl.StandbyStatusUpdate{WALWritePosition: reportedLSN}))
		require.Eventually(t, func() bool {
			return admin.QueryRow(t.Context(), "SELECT FROM pg_stat_replication WHERE replay_lsn = $1::text::pg_lsn",
				reportedLSN.String()).Scan() == nil
		}, time.Minute, 5*time.Millisecond)
		require.NoError(t, admin.QueryRow(t.Context(), probeQuery, 1).Scan(nil, nil, &replayLSN, nil, nil))
		return replayLSN
	}
	require.EqualValues(t, system.XLogPos, probeAfterReport(system.XLogPos))
	require.Zero(t, probeAfterReport(system.XLogPos+1<<30))
}
