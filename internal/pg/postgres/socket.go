package postgres

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sys/unix"
)

// localBufferBytes lets the sender of a bulk transfer run ahead of its receiver. The kernel caps it at net.core.wmem_max.
const localBufferBytes = 4 << 20

// formatSocketDirectory returns unix_socket_directories for an instance that listens on host.
// A name in the abstract namespace needs no short path, and leaves no file after a crash.
func formatSocketDirectory(host string) string { return "@pgrekey-" + host }

// UseLocalSocket makes config, which is for a managed instance on this machine, connect through its
// Unix socket. That takes TLS and TCP out of both ends of every copied byte.
func UseLocalSocket(config *pgx.ConnConfig) {
	name := fmt.Sprintf("%s/.s.PGSQL.%d", formatSocketDirectory(config.Host), config.Port)
	config.TLSConfig = nil
	config.LookupFunc = func(_ context.Context, host string) ([]string, error) { return []string{host}, nil }
	config.DialFunc = pgconn.DialFunc(func(ctx context.Context, _, _ string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialUnix(ctx, "unix", nil, &net.UnixAddr{Net: "unix", Name: name})
		if err != nil {
			return nil, err
		}
		if err := errors.Join(checkPeerUser(conn), conn.SetWriteBuffer(localBufferBytes)); err != nil {
			return nil, errors.Join(fmt.Errorf("socket %s: %w", name, err), conn.Close())
		}
		return conn, nil
	})
}

// checkPeerUser takes the place of the server's certificate: any user can listen on an abstract name that is free.
func checkPeerUser(conn *net.UnixConn) error {
	owner, err := findOSUser()
	if err != nil {
		return err
	}
	expectedUID := os.Geteuid()
	if owner != nil {
		expectedUID = owner.uid
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var peer *unix.Ucred
	if controlErr := raw.Control(func(descriptor uintptr) {
		peer, err = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
	}); controlErr != nil || err != nil {
		return errors.Join(controlErr, err)
	}
	if int(peer.Uid) != expectedUID {
		return fmt.Errorf("the listener has user id %d, but PostgreSQL runs as %d", peer.Uid, expectedUID)
	}
	return nil
}
