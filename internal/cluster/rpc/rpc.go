// Package rpc creates the gRPC servers and connections between the processes of a cluster.
package rpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"github.com/pgrekey/pgrekey/internal/base/auth"
	"github.com/pgrekey/pgrekey/internal/base/tcputil"
)

const (
	// maxMessageSize is PostgreSQL's limit for one row.
	maxMessageSize = 1 << 30
	// streamWindowSize bounds the bytes that are buffered for a stream whose receiver is slow.
	streamWindowSize     = 4 << 20
	connectionWindowSize = 64 << 20
	socketBufferSize     = 256 << 10
	// keepaliveInterval is the minimum that a gRPC client accepts.
	keepaliveInterval = 10 * time.Second
	keepaliveTimeout  = 5 * time.Second
)

// ConnectParams makes a client reconnect within 250 ms of a server's restart.
var ConnectParams = grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 250 * time.Millisecond},
	MinConnectTimeout: 3 * time.Second,
}

// tcpDialer makes the kernel probe an idle connection every second. A machine that lost power
// closes no connection, so a client that only receives, such as a watch, would otherwise
// learn of the restart from gRPC's first ping, after keepaliveInterval. A paused peer's kernel answers.
var tcpDialer = &net.Dialer{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 5}}

// DialTCP is the argument of grpc.WithContextDialer for every connection in a cluster.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return tcputil.OverlapAttempts(tcpDialer.DialContext)(ctx, "tcp", address)
}

// NewServer returns a server that accepts only clients with the cluster's certificate.
func NewServer(credentials *auth.Credentials) *grpc.Server {
	return grpc.NewServer(
		grpc.Creds(grpccredentials.NewTLS(credentials.BuildServerTLSConfig())),
		grpc.MaxRecvMsgSize(maxMessageSize), grpc.MaxSendMsgSize(maxMessageSize),
		grpc.InitialWindowSize(streamWindowSize), grpc.InitialConnWindowSize(connectionWindowSize),
		grpc.ReadBufferSize(socketBufferSize), grpc.WriteBufferSize(socketBufferSize),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveInterval / 2, PermitWithoutStream: true}),
	)
}

// Dialer keeps one connection for each address. It is safe for concurrent use.
type Dialer struct {
	credentials *auth.Credentials
	mutex       sync.Mutex
	connections map[string]*grpc.ClientConn
}

// NewDialer returns a dialer that authenticates with credentials.
func NewDialer(credentials *auth.Credentials) *Dialer {
	return &Dialer{credentials: credentials, connections: map[string]*grpc.ClientConn{}}
}

// GetConnection returns the connection to address (host:port), which reconnects by itself. The dialer owns it.
func (d *Dialer) GetConnection(address string) (*grpc.ClientConn, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if connection := d.connections[address]; connection != nil {
		return connection, nil
	}
	connection, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(coalescingCredentials{grpccredentials.NewTLS(d.credentials.BuildClientTLSConfig())}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageSize), grpc.MaxCallSendMsgSize(maxMessageSize)),
		grpc.WithInitialWindowSize(streamWindowSize), grpc.WithInitialConnWindowSize(connectionWindowSize),
		grpc.WithReadBufferSize(socketBufferSize), grpc.WithWriteBufferSize(socketBufferSize),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout, PermitWithoutStream: true}),
		grpc.WithConnectParams(ConnectParams), grpc.WithIdleTimeout(0), grpc.WithContextDialer(DialTCP),
	)
	if err != nil {
		return nil, fmt.Errorf("create gRPC client for %s: %w", address, err)
	}
	d.connections[address] = connection
	return connection, nil
}

// Close closes every connection.
func (d *Dialer) Close() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var errs []error
	for _, connection := range d.connections {
		errs = append(errs, connection.Close())
	}
	clear(d.connections)
	return errors.Join(errs...)
}
