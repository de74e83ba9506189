package pool

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
)

// listenerSettingsSQL replaces the defaults of the role that could fail the queries of a Listener or end its session.
const listenerSettingsSQL = "SET statement_timeout = 0; SET lock_timeout = 0; SET idle_session_timeout = 0; " +
	"SET default_transaction_isolation = 'read committed'"

// Listener is a session outside the limits of its role, which receives notifications. It is not safe for concurrent use.
type Listener struct {
	connection *Connection
	// hasInput is nil unless a goroutine has the connection's reader. That goroutine closes it.
	hasInput chan struct{}
}

// OpenListener connects to the primary of shard as user. The methods of the Listener call onNotification.
func (p *Pool) OpenListener(shard, user string, onNotification func(pgproto3.NotificationResponse)) (*Listener, error) {
	rolePool, err := p.findRolePool(Key{shard: shard, user: user})
	if err != nil {
		return nil, err
	}
	connection, err := rolePool.openConnection(true)
	if err != nil {
		return nil, err
	}
	if _, err := connection.queryWithTimeout(listenerSettingsSQL); err != nil {
		connection.close()
		return nil, err
	}
	connection.onNotification = onNotification
	return &Listener{connection: connection}, nil
}

// WatchInput returns a channel that is closed when ReadNotification has a message or an error to read.
func (l *Listener) WatchInput() <-chan struct{} {
	if l.hasInput == nil {
		hasInput := make(chan struct{})
		l.hasInput = hasInput
		go func() {
			defer close(hasInput)
			_, _ = l.connection.reader.PeekType() // The next read reports an error again.
		}()
	}
	return l.hasInput
}

// ReadNotification reads one message after WatchInput has reported it. An error means that the session has ended.
func (l *Listener) ReadNotification() error {
	defer l.startTimeout().Stop()
	l.waitForReader()
	message, err := l.connection.reader.ReadMessage()
	switch {
	case err != nil:
		return l.connection.markLost(err)
	case message.GetType() == pgwire.TypeErrorResponse:
		return l.connection.markLost(pgwire.DecodeError(message))
	case message.GetType() == pgwire.TypeNotificationResponse:
		return l.connection.relayNotification(message)
	}
	return nil
}

// Query is Connection.Query. When it returns, the Listener has received the notifications of every commit that ended before the call.
func (l *Listener) Query(sql string) ([]string, error) {
	defer l.startTimeout().Stop()
	if err := l.connection.sendQuery(sql); err != nil {
		return nil, err
	}
	l.waitForReader()
	return l.connection.readQueryResult()
}

// RequireLease is Connection.RequireLease.
func (l *Listener) RequireLease(ctx context.Context) error { return l.connection.RequireLease(ctx) }

// ConfirmByHeartbeat is Connection.ConfirmByHeartbeat. It does not use the session, so onNotification may call it.
func (l *Listener) ConfirmByHeartbeat(ctx context.Context) error {
	return l.connection.ConfirmByHeartbeat(ctx)
}

// Close ends the session.
func (l *Listener) Close() { l.connection.close() }

func (l *Listener) startTimeout() *time.Timer {
	return time.AfterFunc(l.connection.owner.server.pool.options.WaitTimeout, l.connection.Interrupt)
}

func (l *Listener) waitForReader() {
	if l.hasInput != nil {
		<-l.hasInput
		l.hasInput = nil
	}
}

// relayNotification drops message unless the connection is that of a Listener.
func (c *Connection) relayNotification(message pgwire.Message) error {
	var notification pgproto3.NotificationResponse
	if err := notification.Decode(message.GetBody()); err != nil {
		return c.markLost(err)
	}
	if c.onNotification != nil {
		c.onNotification(notification)
	}
	return nil
}

// GetBackendPID returns the process ID that the connection's notifications carry.
func (c *Connection) GetBackendPID() uint32 { return c.processID }
