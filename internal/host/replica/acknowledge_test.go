package replica

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// The standby has all WAL when it connects, and acknowledges nothing, as one whose next status message is not yet due.
func TestRequestAcknowledgement_SendsWALWithoutWaitingForTheStandby(t *testing.T) {
	t.Parallel()
	server := postgrestest.StartServer(t)
	postgrestest.SetStandbyNames(t, server.Connect(t), "ANY 1 (standby)")
	primaryConfig := server.Connector.BuildConfig(server.Address, postgrestest.Database)
	require.ErrorIs(t, requestAcknowledgement(t.Context(), primaryConfig, "standby"), context.DeadlineExceeded)

	standbyConfig := primaryConfig.Copy()
	standbyConfig.RuntimeParams["replication"], standbyConfig.RuntimeParams["application_name"] = "database", "standby"
	standby, err := pgconn.ConnectConfig(t.Context(), &standbyConfig.Config)
	require.NoError(t, err)
	defer standby.Close(t.Context())
	system, err := pglogrepl.IdentifySystem(t.Context(), standby)
	require.NoError(t, err)
	require.NoError(t, standby.Exec(t.Context(), "SELECT pg_create_physical_replication_slot('standby')").Close())
	require.NoError(t, pglogrepl.StartReplication(t.Context(), standby, "standby", system.XLogPos,
		pglogrepl.StartReplicationOptions{Mode: pglogrepl.PhysicalReplication}))

	require.Eventually(t, func() bool { return requestAcknowledgement(t.Context(), primaryConfig, "standby") == nil }, time.Minute, pollInterval)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for received := []byte{}; !bytes.Contains(received, []byte("pgrekey_padding")); {
		message, err := standby.ReceiveMessage(ctx)
		require.NoError(t, err)
		if data, isData := message.(*pgproto3.CopyData); isData {
			received = append(received, data.Data...)
		}
	}
}
