package pgwire_test

import (
	"bytes"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pgrekey/pgrekey/internal/pg/pgwire"
)

func TestWrapSocket(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	sender, receiver := pgwire.WrapSocket(dialed), pgwire.WrapSocket(accepted)

	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err = receiver.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, receiver.SetReadDeadline(time.Time{}))

	// The data exceeds the kernel's buffers, so writes are partial.
	sent := bytes.Repeat([]byte("0123456789a"), 2<<20)
	var group errgroup.Group
	group.Go(func() error {
		defer sender.Close()
		_, err := sender.Write(sent)
		return err
	})
	received, err := io.ReadAll(receiver)
	require.NoError(t, err)
	require.NoError(t, group.Wait())
	require.True(t, bytes.Equal(sent, received))

	require.Eventually(t, func() bool { _, err := receiver.Write([]byte{1}); return err != nil }, time.Minute, time.Millisecond)
	require.NoError(t, receiver.Close())
	_, err = receiver.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}
