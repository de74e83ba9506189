package router_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
	"github.com/pgrekey/pgrekey/internal/querypath/router"
)

func TestRouter_RefusesPlaintextUnlessItListensOnLoopback(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0, router.Options{})
	listener, err := net.Listen("tcp4", "0.0.0.0:0")
	require.NoError(t, err)
	options := router.Options{
		Listener: listener, View: c.view, Logger: slog.New(slog.DiscardHandler),
		Credentials: c.servers[0].Credentials, Connector: c.servers[0].Connector,
	}
	result := startAsync(func() error { return router.Run(t.Context(), options) })
	t.Cleanup(func() { require.NoError(t, <-result) })
	address := fmt.Sprint("127.0.0.1:", listener.Addr().(*net.TCPAddr).Port)

	loopbackConfig, plaintextConfig, encryptedConfig := c.buildConfig(c.address), c.buildConfig(address), c.buildConfig(address)
	loopbackConfig.TLSConfig, plaintextConfig.TLSConfig, encryptedConfig.TLSConfig.MaxVersion = nil, nil, tls.VersionTLS12
	require.NoError(t, c.connectWith(loopbackConfig).Ping(t.Context()))
	_, err = pgx.ConnectConfig(t.Context(), plaintextConfig)
	require.ErrorContains(t, err, "the router requires TLS")

	// libpq before version 17 cancels the statements of an encrypted session in plaintext.
	conn := c.connectWith(encryptedConfig).PgConn()
	request := pgwire.AppendEncoded(nil, &pgproto3.CancelRequest{ProcessID: conn.PID(), SecretKey: conn.SecretKey()})
	statementResult := make(chan error, 1)
	go func() { statementResult <- conn.Exec(t.Context(), "SELECT pg_sleep(60)").Close() }()
	for len(statementResult) == 0 {
		socket, err := net.Dial("tcp", address)
		require.NoError(t, err)
		_, err = socket.Write(request)
		require.NoError(t, err)
		_, _ = io.Copy(io.Discard, socket) // The router closes the connection after the request.
		require.NoError(t, socket.Close())
		time.Sleep(pollInterval)
	}
	require.ErrorContains(t, <-statementResult, "57014")
}
