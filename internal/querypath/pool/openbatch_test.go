package pool

import (
	"bytes"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
)

func TestConnection_ReadMessageSkipsReplyOfEarlierHolder(t *testing.T) {
	var replies bytes.Buffer
	server := pgproto3.NewBackend(nil, &replies)
	server.Send(&pgproto3.NoticeResponse{SeverityUnlocalized: "NOTICE", Code: "00000"})
	server.Send(&pgproto3.ErrorResponse{SeverityUnlocalized: pgwire.SeverityError, Code: "57014"})
	server.Send(&pgproto3.ReadyForQuery{TxStatus: StatusIdle})
	server.Send(&pgproto3.ErrorResponse{SeverityUnlocalized: pgwire.SeverityError, Code: "23505"})
	require.NoError(t, server.Flush())

	connection := &Connection{reader: pgwire.NewReader(&replies, 1<<10), hasUnreadSync: true}
	message, err := connection.ReadMessage()
	require.NoError(t, err)
	require.Equal(t, "23505", pgwire.DecodeError(message).Code)
}
