package stream

import (
	"context"
	"syscall"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/base/walpos"
	"github.com/pgrekey/pgrekey/internal/demo/experiment"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
)

// bareSlotName is the slot from which a walsender decodes the same log as the move's, for a client that does no work.
const bareSlotName = "bare_walsender"

// signalWalsenders sends signal to the walsender of the move's slot on each local primary.
func signalWalsenders(ctx context.Context, dsns []string, signal syscall.Signal) error {
	return experiment.QueryShards(ctx, dsns, func(ctx context.Context, conn *pgx.Conn, _ int) error {
		var pid int
		if err := conn.QueryRow(ctx,
			"SELECT active_pid FROM pg_replication_slots WHERE starts_with(slot_name, 'pgrekey_move')").Scan(&pid); err != nil {
			return err
		}
		return syscall.Kill(pid, signal)
	})
}

func createBareSlot(ctx context.Context, conn *pgx.Conn, _ int) error {
	_, err := conn.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1", bareSlotName)
	if err == nil {
		_, err = conn.Exec(ctx, "SELECT pg_create_logical_replication_slot($1, 'pgoutput')", bareSlotName)
	}
	return err
}

// discardBareSlot reads the slot on the server of conn up to end, and returns the number of row changes.
func discardBareSlot(ctx context.Context, conn *pgx.Conn, end walpos.LSN) (changeCount int64, err error) {
	config := conn.Config().Config
	config.RuntimeParams["replication"] = "database"
	postgres.BatchReads(&config)
	replication, err := pgconn.ConnectConfig(ctx, &config)
	if err != nil {
		return 0, err
	}
	defer replication.Conn().Close()
	defer context.AfterFunc(ctx, func() { _ = replication.Conn().Close() })()
	arguments := []string{"proto_version '1'", "publication_names 'pgrekey_move'", "binary 'true'"}
	if err := pglogrepl.StartReplication(ctx, replication, bareSlotName, 0,
		pglogrepl.StartReplicationOptions{PluginArgs: arguments}); err != nil {
		return 0, err
	}
	for {
		message, err := replication.ReceiveMessage(context.Background())
		if err != nil {
			return 0, err
		}
		frame, isFrame := message.(*pgproto3.CopyData)
		if !isFrame || frame.Data[0] != pglogrepl.XLogDataByteID {
			continue
		}
		data, err := pglogrepl.ParseXLogData(frame.Data[1:])
		if err != nil || walpos.LSN(data.WALStart) >= end {
			return changeCount, err
		}
		switch pglogrepl.MessageType(data.WALData[0]) { //nolint:exhaustive // The others are no row changes.
		case pglogrepl.MessageTypeInsert, pglogrepl.MessageTypeUpdate, pglogrepl.MessageTypeDelete:
			changeCount++
		}
	}
}
