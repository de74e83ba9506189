package pool

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSpoolingSocket_KeepsTheOrderOfBytes(t *testing.T) {
	t.Parallel()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sent := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		if server, err := listener.Accept(); err == nil {
			_, _ = server.Write(sent)
			_ = server.Close()
		}
	}()
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	stream := &spoolingSocket{Conn: socket, socket: socket.(*net.TCPConn)}
	full := &spoolingSocket{Conn: socket, socket: stream.socket, writeOffset: maxSpoolFileBytes}
	require.Never(t, func() bool { return full.reopenWindow() != nil || full.file != nil }, 50*time.Millisecond, time.Millisecond)
	var received bytes.Buffer
	for range 3 {
		require.Eventually(t, func() bool { return stream.reopenWindow() == nil && stream.writeOffset > 2*minSpooledBytes }, time.Minute, time.Millisecond)
		_, err = io.CopyN(&received, stream, 1<<20+1)
		require.NoError(t, err)
	}
	_, err = io.Copy(&received, stream)
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent, received.Bytes()))
}
