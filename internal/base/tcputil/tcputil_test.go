package tcputil_test

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pgrekey/pgrekey/internal/base/tcputil"
)

func openListener(t *testing.T) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func readUserTimeout(t *testing.T, conn net.Conn) (timeout time.Duration) {
	t.Helper()
	socket, err := conn.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		milliseconds, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		require.NoError(t, err)
		timeout = time.Duration(milliseconds) * time.Millisecond
	}))
	return timeout
}

// The SYNs of the first 7 attempts are lost, so one of them also reaches its own timeout.
func TestOverlapAttempts_ConnectsWhileEarlierAttemptsArePending(t *testing.T) {
	t.Parallel()
	var attemptCount atomic.Int32
	dial := tcputil.OverlapAttempts(func(ctx context.Context, network, address string) (net.Conn, error) {
		if attemptCount.Add(1) <= 7 {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	})
	conn, err := dial(t.Context(), "tcp", openListener(t).Addr().String())
	require.NoError(t, err)
	require.NoError(t, conn.Close())
}

func TestOverlapAttempts_ReturnsARefusalAndTheEndOfTheContext(t *testing.T) {
	t.Parallel()
	_, err := tcputil.OverlapAttempts(func(context.Context, string, string) (net.Conn, error) {
		return nil, syscall.ECONNREFUSED
	})(t.Context(), "tcp", "")
	require.ErrorIs(t, err, syscall.ECONNREFUSED)

	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err = tcputil.OverlapAttempts(func(ctx context.Context, _, _ string) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})(ctx, "tcp", "")
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestApplyPeerTimeout_ChangesBothEndsOfTheSelectedConnectionsOnly(t *testing.T) {
	t.Parallel()
	selected, other := openListener(t), openListener(t)
	client, err := net.Dial("tcp", selected.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	server, err := selected.Accept()
	require.NoError(t, err)
	defer server.Close()
	otherClient, err := net.Dial("tcp", other.Addr().String())
	require.NoError(t, err)
	defer otherClient.Close()

	require.NoError(t, tcputil.ApplyPeerTimeout([]int{selected.Addr().(*net.TCPAddr).Port}))
	require.Equal(t, tcputil.PeerTimeout, readUserTimeout(t, client))
	require.Equal(t, tcputil.PeerTimeout, readUserTimeout(t, server))
	require.Zero(t, readUserTimeout(t, otherClient))
}

func TestDialWithPeerTimeout(t *testing.T) {
	t.Parallel()
	conn, err := tcputil.DialWithPeerTimeout(t.Context(), "tcp", openListener(t).Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	require.Equal(t, tcputil.PeerTimeout, readUserTimeout(t, conn))
}
