package pool

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgrekey/pgrekey/internal/base/tcputil"
	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/pg/postgres"
	"github.com/pgrekey/pgrekey/internal/pg/scram"
)

// internalSessionSettings are for a connection that runs only the router's own statements. With the role's
// defaults, those could wait for the safe snapshot of a DEFERRABLE transaction, or be canceled.
var internalSessionSettings = map[string]string{"default_transaction_isolation": "read committed", "statement_timeout": "0"}

// dialServer opens an authenticated connection without a lease. It is closed when its server is. settings override the role's defaults.
func (r *rolePool) dialServer(settings map[string]string) (*Connection, error) {
	ctx, cancel := context.WithTimeout(r.server.ctx, internalQueryTimeout)
	defer cancel()
	startTime := readClock()
	socket, err := tcputil.OverlapAttempts(new(net.Dialer).DialContext)(ctx, "tcp", r.server.address)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	connectTime := readClock()
	connection := &Connection{Parameters: map[string]string{}, warmedStatements: map[Statement]bool{}, owner: r, socket: socket.(*net.TCPConn)}
	connection.statementNames, _ = simplelru.NewLRU(maxCachedStatementCount, func(evicted Statement, name string) { // The size is positive.
		connection.evictedNames = append(connection.evictedNames, name)
		connection.cachedBytes -= len(evicted.SQL)
	})
	defer context.AfterFunc(ctx, connection.Interrupt)()
	r.server.addConnection(connection)
	if err := connection.startSession(settings); err != nil {
		connection.close()
		if pgwire.GetCode(err) == codeTooManyConnections {
			r.refusalEndTime.Store(int64(readClock() + refusalDuration))
			return nil, fmt.Errorf("%w: %w: %s", ErrUnavailable, errOverBudget, err.Error())
		}
		// Classes 28, 3D and 42 refuse the role or the database. The others, such as a restart, are transient.
		if code := pgwire.GetCode(err); errors.Is(err, ErrUnavailable) || strings.HasPrefix(code, "28") || code == "3D000" || code == "42501" {
			return nil, err
		}
		return nil, connection.markLost(err)
	}
	roundTripTime := min(connectTime-startTime, cmp.Or(time.Duration(r.roundTripTime.Load()), math.MaxInt64))
	r.roundTripTime.Store(int64(roundTripTime))
	r.loginDelay.Store(int64(computeLoginDelay(roundTripTime, readClock()-connectTime)))
	r.server.countConnection(connection)
	return connection, nil
}

// IsAttached reports whether the server is that of an attached shard.
func (c *Connection) IsAttached() bool { return c.owner.server.login.Name != "" }

func (c *Connection) startSession(settings map[string]string) error {
	if err := c.startTLS(); err != nil {
		return err
	}
	pool := c.owner.server.pool
	parameters := map[string]string{
		"user":                        c.owner.user,
		"database":                    c.owner.server.database,
		postgres.RoutedSetting:        "on",
		postgres.DenialSetting:        "",
		"client_encoding":             "UTF8",
		"standard_conforming_strings": "on",
		// The defaults of the role must neither weaken commits nor hide the warning of postgres.ErrCommitNotReplicated.
		"synchronous_commit":  "on",
		"client_min_messages": "notice",
		// Makes Interrupt, or the router's exit, end a running statement and release its locks.
		"client_connection_check_interval": "100ms",
	}
	maps.Copy(parameters, settings)
	if c.owner.server.hasSynchronousFailover {
		parameters[logSizeSetting] = strconv.Itoa(unknownLogSize)
	}
	if c.IsAttached() { // By default, the idle transaction of a router that has lost power would keep its locks for two hours.
		parameters["tcp_keepalives_idle"], parameters["tcp_keepalives_interval"], parameters["tcp_keepalives_count"] = "10", "2", "5"
		parameters["tcp_user_timeout"] = strconv.FormatInt(unacknowledgedTimeout.Milliseconds(), 10)
	}
	c.batch = pgwire.AppendEncoded(nil, &pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: parameters})
	if err := c.writeBatch(); err != nil {
		return err
	}
	if err := c.authenticateUser(pool.getKeys(c.owner.user)); err != nil {
		return err
	}
	var keyData pgproto3.BackendKeyData
	if err := c.readStartupMessage(pgwire.TypeBackendKeyData, &keyData); err != nil {
		return err
	}
	c.processID = keyData.ProcessID
	if err := c.readStartupMessage(pgwire.TypeReadyForQuery, &pgproto3.ReadyForQuery{}); err != nil {
		return err
	}
	return c.checkShardName()
}

func (c *Connection) startTLS() error {
	tlsConfig := c.owner.server.getTLSConfig()
	if tlsConfig == nil {
		c.stream = c.wrapSocket()
		c.reader = pgwire.NewReader(c.stream, math.MaxInt32)
		return nil
	}
	if _, err := c.socket.Write(pgwire.AppendEncoded(nil, &pgproto3.SSLRequest{})); err != nil {
		return err
	}
	var response [1]byte
	if _, err := io.ReadFull(c.socket, response[:]); err != nil {
		return err
	}
	if response[0] != 'S' {
		return errors.New("the server refused TLS")
	}
	c.stream = tls.Client(c.wrapSocket(), tlsConfig)
	c.reader = pgwire.NewReader(c.stream, math.MaxInt32)
	return nil
}

func (c *Connection) authenticateUser(keys scram.Keys) error {
	var request authenticationRequest
	if err := c.readStartupMessage(pgwire.TypeAuthentication, &request); err != nil {
		return err
	}
	var password string
	if role := c.owner.server.pool.options.View.GetState().Map.FindRole(c.owner.user); role != nil {
		password = role.Password
	}
	if request.method != pgproto3.AuthTypeSASL {
		return c.sendPassword(request, password)
	}
	exchange, clientFirst := scram.StartClientExchange(keys.AddPassword(password))
	var challenge pgproto3.AuthenticationSASLContinue
	if err := c.exchangeSASL(&pgproto3.SASLInitialResponse{AuthMechanism: scram.Mechanism, Data: []byte(clientFirst)},
		&challenge); err != nil {
		return err
	}
	clientFinal, err := exchange.ComputeProof(string(challenge.Data))
	if err != nil {
		return err
	}
	var signature pgproto3.AuthenticationSASLFinal
	if err := c.exchangeSASL(&pgproto3.SASLResponse{Data: []byte(clientFinal)}, &signature); err != nil {
		return err
	}
	return exchange.VerifySignature(string(signature.Data))
}

func (c *Connection) exchangeSASL(request, response pgproto3.Message) error {
	c.batch = pgwire.AppendEncoded(c.batch, request)
	if err := c.writeBatch(); err != nil {
		return err
	}
	return c.readStartupMessage(pgwire.TypeAuthentication, response)
}

// readStartupMessage decodes the next message of messageType, and skips those of other types.
func (c *Connection) readStartupMessage(messageType byte, decoded pgproto3.Message) error {
	for {
		message, err := c.ReadMessage()
		switch {
		case err != nil:
			return err
		case message.GetType() == pgwire.TypeErrorResponse:
			return pgwire.DecodeError(message)
		case message.GetType() == messageType:
			return decoded.Decode(message.GetBody())
		}
	}
}

// close ends the session. Terminate keeps the server from logging a lost connection.
func (c *Connection) close() {
	if !c.isClosed.Load() && !c.isBusy && c.stream != nil {
		_, _ = c.stream.Write(pgwire.AppendMessage(nil, pgwire.TypeTerminate)) // The socket is closed in any case.
	}
	c.Interrupt()
	c.owner.server.removeConnection(c)
}
