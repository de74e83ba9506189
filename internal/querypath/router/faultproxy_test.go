package router_test

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"io"
	"math"
	"net"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/pg/postgrestest"
)

// missingPortalName makes the server itself fail an Execute, and skip the rest of its batch.
const missingPortalName = "injected_fault"

// stepFault fails one Execute that a shard receives.
type stepFault struct {
	// remainingCount is the number of Execute messages up to and including the failed one.
	remainingCount atomic.Int64
	// code is the SQLSTATE that the router receives. If it is empty, the connection closes instead.
	code string
}

// faultProxy decodes the connections to one server, and applies fault unless that is nil.
type faultProxy struct {
	server  *postgrestest.Server
	address string
	fault   atomic.Pointer[stepFault]
}

func startFaultProxy(t *testing.T, server *postgrestest.Server) *faultProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	proxy := &faultProxy{server: server, address: listener.Addr().String()}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go proxy.serveConnection(client)
		}
	}()
	return proxy
}

// serveConnection ignores I/O errors, each of which also fails the next read.
func (p *faultProxy) serveConnection(clientSocket net.Conn) {
	defer clientSocket.Close()
	serverSocket, err := net.Dial("tcp", p.server.Address)
	if err != nil {
		return
	}
	defer serverSocket.Close()
	_, _ = io.CopyN(serverSocket, clientSocket, 8) // SSLRequest
	_, _ = io.CopyN(clientSocket, serverSocket, 1)
	serverConfig := p.server.Credentials.BuildServerTLSConfig()
	serverConfig.ClientAuth = tls.NoClientCert
	client, server := tls.Server(clientSocket, serverConfig), tls.Client(serverSocket, p.server.Credentials.BuildClientTLSConfig())
	var startupBytes uint32
	_ = binary.Read(io.TeeReader(client, server), binary.BigEndian, &startupBytes)
	_, _ = io.CopyN(server, client, int64(startupBytes)-4)

	var injectedCode atomic.Value
	go func() {
		defer clientSocket.Close()
		relayMessages(client, server, func(message pgwire.Message) pgwire.Message {
			if message.GetType() == pgwire.TypeErrorResponse && bytes.Contains(message, []byte(missingPortalName)) {
				return pgwire.AppendEncoded(nil, &pgproto3.ErrorResponse{
					Severity: pgwire.SeverityError, SeverityUnlocalized: pgwire.SeverityError, Code: injectedCode.Load().(string),
					Message: "injected fault", Routine: "ProcessInterrupts",
				})
			}
			return message
		})
	}()
	relayMessages(server, client, func(message pgwire.Message) pgwire.Message {
		fault := p.fault.Load()
		if fault == nil || message.GetType() != pgwire.TypeExecute || fault.remainingCount.Add(-1) != 0 {
			return message
		} else if fault.code == "" {
			return nil
		}
		injectedCode.Store(fault.code)
		return pgwire.AppendExecute(nil, missingPortalName, 0)
	})
}

// relayMessages copies the result of convert for each message, until that is nil or a connection fails.
func relayMessages(destination io.Writer, source io.Reader, convert func(pgwire.Message) pgwire.Message) {
	reader := pgwire.NewReader(source, math.MaxInt32)
	for message, err := reader.ReadMessage(); err == nil; message, err = reader.ReadMessage() {
		if message = convert(message); message == nil {
			return
		} else if _, err := destination.Write(message); err != nil {
			return
		}
	}
}
