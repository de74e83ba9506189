package physical

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/base/sqltext"
	"github.com/pgrekey/pgrekey/internal/base/walpos"
)

// Source names a stream of WAL.
type Source struct {
	Config *pgx.ConnConfig
	// Slot may be empty.
	Slot, ApplicationName string
	// IsSynchronous means that commits wait for ApplicationName.
	IsSynchronous bool
}

// startStream returns a connection on which the WAL from start arrives.
func (s Source) startStream(ctx context.Context, start Position) (*pgconn.PgConn, error) {
	config := s.Config.Config.Copy()
	config.AfterConnect, config.RuntimeParams = nil, map[string]string{"replication": "true", "application_name": s.ApplicationName}
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	command := fmt.Sprintf("PHYSICAL %s TIMELINE %d", walpos.LSN(start.LSN), start.Timeline)
	if s.Slot != "" {
		command = "SLOT " + sqltext.QuoteIdentifier(s.Slot) + " " + command
	}
	conn.Frontend().SendQuery(&pgproto3.Query{String: "START_REPLICATION " + command})
	if err := conn.Frontend().Flush(); err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	return conn, nil
}

// receiveCopyData returns the next message of a stream, which is valid until the next call, or nil after flushInterval.
func receiveCopyData(ctx context.Context, conn *pgconn.PgConn) ([]byte, error) {
	messageCtx, cancel := context.WithTimeout(ctx, flushInterval)
	defer cancel()
	for {
		message, err := conn.ReceiveMessage(messageCtx)
		if pgconn.Timeout(err) && ctx.Err() == nil && !conn.IsClosed() {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		switch message := message.(type) {
		case *pgproto3.CopyData:
			return message.Data, nil
		case *pgproto3.ErrorResponse:
			return nil, pgconn.ErrorResponseToPgError(message)
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			return nil, errors.New("the source has ended the stream")
		}
	}
}

func sendCopyData(conn *pgconn.PgConn, data []byte) error {
	conn.Frontend().Send(&pgproto3.CopyData{Data: data})
	return conn.Frontend().Flush()
}

// ClearSlotXmin lets vacuum remove the rows that the unused Slot retains for its standby's queries, which SQL cannot do.
// The slot keeps its WAL and catalogXmin, which includes the epoch and may be 0. flushed is a position that the source has flushed.
func (s Source) ClearSlotXmin(ctx context.Context, flushed Position, catalogXmin uint64) error {
	conn, err := s.startStream(ctx, flushed)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	// A hot standby feedback message has a time, xmin, its epoch, catalog_xmin and its epoch.
	feedback := binary.BigEndian.AppendUint64(append([]byte{'h'}, make([]byte, 16)...), catalogXmin<<32|catalogXmin>>32)
	conn.Frontend().Send(&pgproto3.CopyData{Data: feedback})
	conn.Frontend().Send(&pgproto3.CopyDone{})
	for err = conn.Frontend().Flush(); err == nil; {
		var message pgproto3.BackendMessage
		message, err = conn.ReceiveMessage(ctx)
		if _, isReady := message.(*pgproto3.ReadyForQuery); isReady {
			break
		}
	}
	return err
}
