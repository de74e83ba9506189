package pool

import (
	"io"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
)

// Only tcp_user_timeout makes an attached server notice a router that has lost power while an answer was unacknowledged.
// Linux also applies it to a receive window that stays closed, as while a client does not read its result.
// So the router reopens that window in each spoolInterval, by moving a part of the unread bytes to a file.

const (
	unacknowledgedTimeout = 30 * time.Second
	spoolInterval         = 8 * time.Second
	// Linux reopens a window once 1/16 of the receive buffer and one segment are free.
	spooledDivisor  = 8
	minSpooledBytes = 256 << 10
	// maxSpoolFileBytes limits one connection's file. Beyond it the window stays closed, and the server's timeout applies.
	maxSpoolFileBytes = 256 << 20
	// minUnreadBytes keeps the last message of a server in the socket, where IsAlive finds it.
	minUnreadBytes = 4 << 10
)

// spoolingSocket is a stream whose Read returns the spooled bytes first.
type spoolingSocket struct {
	net.Conn
	socket *net.TCPConn

	// mutex is held during Read, whose wait implies an open window.
	mutex sync.Mutex
	// file is nil unless it has unread bytes, which are those from readOffset to writeOffset.
	file                    *os.File
	readOffset, writeOffset int64
	// receivedBytes counts what Read has taken from the socket in this interval.
	receivedBytes int
}

// wrapSocket returns the stream below TLS.
func (c *Connection) wrapSocket() net.Conn {
	stream := pgwire.WrapSocket(c.socket)
	if !c.IsAttached() {
		return stream
	}
	spooling := &spoolingSocket{Conn: stream, socket: c.socket}
	go func() {
		for !c.isClosed.Load() {
			time.Sleep(spoolInterval)
			if spooling.reopenWindow() != nil {
				c.Interrupt()
			}
		}
		spooling.mutex.Lock()
		defer spooling.mutex.Unlock()
		spooling.closeFile()
	}()
	return spooling
}

func (s *spoolingSocket) Read(buffer []byte) (count int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.file == nil {
		count, err = s.Conn.Read(buffer)
		s.receivedBytes += count
		return count, err
	}
	count, err = s.file.ReadAt(buffer[:min(int64(len(buffer)), s.writeOffset-s.readOffset)], s.readOffset)
	if s.readOffset += int64(count); s.readOffset == s.writeOffset {
		s.closeFile()
	}
	return count, err
}

func (s *spoolingSocket) closeFile() {
	if s.file != nil {
		_ = s.file.Close() // It has no name, and nothing reads it again.
	}
	s.file, s.readOffset, s.writeOffset = nil, 0, 0
}

// reopenWindow spools unread bytes, unless Read has taken enough since the last call. After an error the stream can lack bytes.
func (s *spoolingSocket) reopenWindow() error {
	if !s.mutex.TryLock() {
		return nil
	}
	defer s.mutex.Unlock()
	rawSocket, err := s.socket.SyscallConn()
	if err != nil {
		return err
	}
	var unreadBytes int
	err = rawSocket.Control(func(descriptor uintptr) {
		unreadBytes, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCINQ) //nolint:gosec // A file descriptor. After an error, the count is 0.
	})
	byteCount, receivedBytes := min(unreadBytes, max(minSpooledBytes, unreadBytes/spooledDivisor)), s.receivedBytes
	if s.receivedBytes = 0; err != nil || unreadBytes < minUnreadBytes || receivedBytes >= byteCount {
		return err
	}
	if s.writeOffset+int64(byteCount) > maxSpoolFileBytes {
		return nil
	}
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "pgrekey-reply-"); err != nil {
			return nil //nolint:nilerr // No byte is lost, and the client can resume before the server's timeout.
		}
		_ = os.Remove(s.file.Name()) // The open file works in any case.
	}
	written, err := io.CopyN(io.NewOffsetWriter(s.file, s.writeOffset), s.Conn, int64(byteCount))
	if s.writeOffset += written; err != nil {
		s.closeFile()
		_ = s.socket.Close() // Read must not continue behind the missing bytes.
	}
	return err
}
