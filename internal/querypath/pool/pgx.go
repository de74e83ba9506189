package pool

import (
	"bytes"
	"context"
	"errors"
	"net"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
)

// resumedStream is the stream of an established session, on which pgx believes that it starts one.
type resumedStream struct {
	net.Conn
	connection *Connection
	// startupReply is what is left of the reply to the StartupMessage, which the server does not get.
	// pgx can read it in the background before it has written that message.
	startupReply      *bytes.Reader
	hasDroppedStartup bool
}

func (s *resumedStream) Read(buffer []byte) (int, error) {
	if s.startupReply.Len() > 0 {
		return s.startupReply.Read(buffer)
	}
	return s.Conn.Read(buffer)
}

func (s *resumedStream) Write(buffer []byte) (int, error) {
	if !s.hasDroppedStartup {
		s.hasDroppedStartup = true
		return len(buffer), nil
	}
	return s.Conn.Write(buffer)
}

func (s *resumedStream) Close() error {
	s.connection.Interrupt()
	return nil
}

// RunWithPgx calls run with the session of c, between two batches. run must prepare no named statement, and must not keep conn.
// onNotice may be nil. If the session is lost, the error wraps ErrUnavailable.
func (c *Connection) RunWithPgx(ctx context.Context, onNotice func(*pgconn.Notice), run func(conn *pgx.Conn) error) error {
	if !c.readLateSync() {
		return c.markLost(net.ErrClosed)
	}
	reply := pgwire.AppendEncoded(nil, &pgproto3.AuthenticationOk{})
	for name, value := range c.Parameters {
		reply = pgwire.AppendEncoded(reply, &pgproto3.ParameterStatus{Name: name, Value: value})
	}
	stream := &resumedStream{
		Conn: c.stream, connection: c, startupReply: bytes.NewReader(pgwire.AppendMessage(reply, pgwire.TypeReadyForQuery, c.status)),
	}
	config, err := pgx.ParseConfig("host=127.0.0.1 sslmode=disable sslnegotiation=postgres target_session_attrs=any " +
		"default_query_exec_mode=describe_exec")
	if err != nil {
		return err
	}
	isDialed := false
	config.DialFunc = func(context.Context, string, string) (net.Conn, error) {
		if isDialed { // pgx dials again to cancel a statement.
			return nil, ErrUnavailable
		}
		isDialed = true
		return stream, nil
	}
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		if notice.Code == codeLogSize {
			c.recordLogSize(notice.Message)
		} else if onNotice != nil {
			onNotice(notice)
		}
	}
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return c.markLost(err)
	}
	if err = run(conn); conn.IsClosed() {
		return c.markLost(errors.Join(err, net.ErrClosed))
	}
	// pgx may have started a background read, which would take the first bytes of the next reply.
	if err := conn.PgConn().SyncConn(ctx); err != nil {
		return c.markLost(err)
	}
	c.status = conn.PgConn().TxStatus()
	for name := range c.Parameters {
		c.Parameters[name] = conn.PgConn().ParameterStatus(name)
	}
	return err
}
