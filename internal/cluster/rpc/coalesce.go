package rpc

import (
	"context"
	"net"
	"sync"

	pool "github.com/libp2p/go-buffer-pool"
	"google.golang.org/grpc/credentials"
)

// coalescingCredentials makes each write of a client one system call. crypto/tls alone
// makes one for each record of 16 kB, which is also one packet and one wakeup of the server.
type coalescingCredentials struct {
	credentials.TransportCredentials
}

func (c coalescingCredentials) ClientHandshake(ctx context.Context, authority string, raw net.Conn,
) (net.Conn, credentials.AuthInfo, error) {
	records := &recordConn{Conn: raw}
	secured, information, err := c.TransportCredentials.ClientHandshake(ctx, authority, records)
	if err != nil {
		return nil, nil, err
	}
	return &coalescingConn{Conn: secured, records: records}, information, nil
}

// recordConn is below TLS.
type recordConn struct {
	net.Conn
	// mutex is needed because TLS also writes when it reads or closes.
	mutex      sync.Mutex
	isBuffered bool
	buffer     pool.Buffer
}

func (c *recordConn) Write(record []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isBuffered {
		return c.buffer.Write(record)
	}
	return c.Conn.Write(record)
}

// coalescingConn is above TLS. gRPC writes to it from one goroutine.
type coalescingConn struct {
	net.Conn
	records *recordConn
}

func (c *coalescingConn) Write(data []byte) (int, error) {
	records := c.records
	records.mutex.Lock()
	records.isBuffered = true
	records.buffer.Grow(len(data) + len(data)/16)
	records.mutex.Unlock()
	byteCount, err := c.Conn.Write(data)

	records.mutex.Lock()
	defer records.mutex.Unlock()
	defer records.buffer.Reset()
	if records.isBuffered = false; err == nil {
		_, err = records.Conn.Write(records.buffer.Bytes())
	}
	return byteCount, err
}

// Close sends no TLS alert, which would wait for a write that a silent peer blocks.
func (c *coalescingConn) Close() error { return c.records.Close() }
