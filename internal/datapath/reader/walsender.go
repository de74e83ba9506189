package reader

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/model/change"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/shard/spareslot"
)

// statusInterval is how often the slot is told what the destinations have.
const statusInterval = 250 * time.Millisecond

// unreadDataTimeout is how long the server keeps a walsender whose data nobody reads. A checkpoint that
// invalidates the slot waits for the walsender's exit, which blocks on sending its last error to a full
// socket. Without the timeout, a stalled reader would stop all checkpoints until the source's disk is full.
const unreadDataTimeout = "30s"

// decodeLog streams the slot into the queues.
func (t *tail) decodeLog(ctx context.Context) error {
	config := t.reader.WalsenderConfig.Copy()
	config.RuntimeParams["tcp_user_timeout"] = unreadDataTimeout
	postgres.BatchReads(&config.Config)
	conn, err := connectReplication(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	secret, err := readMarkerSecret(ctx, conn)
	if err != nil {
		return err
	}
	arguments := []string{"proto_version '1'", "publication_names '" + change.PublicationName + "'", "binary 'true'", "messages 'true'"}
	// The option omits every origin, and a direct client of an attached shard can have its own.
	if postgres.GetMajorVersion(conn) >= 16 && !t.reader.IsAttached {
		arguments = append(arguments, "origin 'none'")
	}
	options := pglogrepl.StartReplicationOptions{Mode: pglogrepl.LogicalReplication, PluginArgs: arguments}
	slotName := t.reader.getSlotName()
	if err := pglogrepl.StartReplication(ctx, conn, slotName, pglogrepl.LSN(t.findConfirmedLSN()), options); err != nil {
		return fmt.Errorf("start logical replication: %w", err)
	}
	if t.reader.OnWalsenderStart != nil {
		t.reader.OnWalsenderStart(int(conn.PID()))
	}
	socket := conn.Conn()
	group, groupCtx := errgroup.WithContext(ctx)
	defer context.AfterFunc(groupCtx, func() { _ = socket.Close() })()
	group.Go(func() error { return t.confirmPositions(groupCtx, socket) })
	group.Go(func() error { return t.receiveMessages(groupCtx, conn, secret) })
	switch err := group.Wait(); {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case spareslot.IsUndecodable(err):
		return fmt.Errorf("%w: %w", errGap, err)
	default:
		return fmt.Errorf("decode the log: %w", err)
	}
}

// readMarkerSecret uses the simple protocol, the only one of a replication connection.
func readMarkerSecret(ctx context.Context, conn *pgconn.PgConn) (string, error) {
	results, err := conn.Exec(ctx, "SELECT secret FROM pgrekey.marker_secret").ReadAll()
	if err != nil {
		return "", fmt.Errorf("read pgrekey.marker_secret: %w", err)
	} else if rowCount := len(results[0].Rows); rowCount != 1 {
		return "", fmt.Errorf("pgrekey.marker_secret has %d visible rows, expected 1", rowCount)
	}
	return string(results[0].Rows[0][0]), nil
}

func (t *tail) receiveMessages(ctx context.Context, conn *pgconn.PgConn, secret string) error {
	decoder := newDecoder(t.reader.Schema, secret, func(peerIndex int, transactionID uint32, next *change.Change) error {
		return t.enqueueChange(ctx, peerIndex, transactionID, next)
	}, t.advanceDecoded)
	for {
		// Closing the socket ends the call; watching ctx for every message costs more than decoding it.
		message, err := conn.ReceiveMessage(context.Background())
		if err != nil {
			return err
		}
		switch message := message.(type) {
		case *pgproto3.CopyData:
			if err := decoder.decodeFrame(message.Data); err != nil {
				return err
			}
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(message)
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			return errors.New("the server is shutting down")
		}
	}
}

// confirmPositions advances the slot. It writes to the socket directly, so that
// the walsender hears from it even while receiveMessages waits for the budget.
func (t *tail) confirmPositions(ctx context.Context, socket net.Conn) error {
	ticker := time.NewTicker(statusInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-t.buffer.confirmSignal:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		confirmed := uint64(t.findConfirmedLSN())
		update := []byte{pglogrepl.StandbyStatusUpdateByteID}
		// The written, flushed and applied positions, then a client time that only statistics use.
		for _, field := range [...]uint64{confirmed, confirmed, confirmed, 0} {
			update = binary.BigEndian.AppendUint64(update, field)
		}
		const noReplyRequested = 0
		frame, err := (&pgproto3.CopyData{Data: append(update, noReplyRequested)}).Encode(nil)
		if err == nil {
			_, err = socket.Write(frame)
		}
		if err != nil {
			return err
		}
	}
}
