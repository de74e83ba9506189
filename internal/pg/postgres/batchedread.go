package postgres

import (
	"bufio"
	"context"
	"io"
	"net"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

const (
	readBufferBytes = 256 << 10
	// A read that returns less than shortReadBytes is followed by readPause.
	shortReadBytes = readBufferBytes / 4
	readPause      = time.Millisecond
)

// BatchReads makes the connections of config pause after a short read.
// A walsender writes each message by itself. If its client waits in the socket, every
// write also wakes that client, which costs both sides more than the message does.
func BatchReads(config *pgconn.Config) {
	dial := config.DialFunc
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &bufferedConn{Conn: conn, reader: bufio.NewReaderSize(&pausingReader{socket: conn}, readBufferBytes)}, nil
	}
}

type bufferedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c *bufferedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

type pausingReader struct {
	socket   io.Reader
	wasShort bool
}

func (r *pausingReader) Read(buffer []byte) (int, error) {
	if r.wasShort {
		time.Sleep(readPause)
	}
	byteCount, err := r.socket.Read(buffer)
	r.wasShort = byteCount < shortReadBytes
	return byteCount, err
}
