package tcputil

import (
	"errors"
	"net"
	"os"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// PeerTimeout ends a connection whose peer's kernel has acknowledged neither data nor a keepalive probe for that long.
// It also ends one whose receive window stays closed, so it suits only a peer that always reads.
const PeerTimeout = 2 * time.Second

func setPeerTimeout(descriptor int) error {
	return errors.Join(
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(PeerTimeout.Milliseconds())),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 1),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1))
}

// DialWithPeerTimeout opens a connection that has the PeerTimeout, in overlapping attempts.
var DialWithPeerTimeout = OverlapAttempts((&net.Dialer{
	KeepAlive: -1, // Any other value would replace the options of setPeerTimeout.
	Control: func(_, _ string, socket syscall.RawConn) (err error) {
		controlErr := socket.Control(func(descriptor uintptr) { err = setPeerTimeout(int(descriptor)) })
		return errors.Join(controlErr, err)
	},
}).DialContext)

// ApplyPeerTimeout gives the PeerTimeout to each connection of this process that has
// one of ports at either end. It is for a library that does not expose its sockets.
func ApplyPeerTimeout(ports []int) error {
	entries, err := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name()) // Every name is a number.
		if !usesPort(descriptor, ports) {
			continue
		}
		// The owner can close descriptor at any time, and another socket can then get its number.
		duplicate, duplicateErr := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
		if duplicateErr != nil {
			continue
		}
		if usesPort(duplicate, ports) {
			err = errors.Join(err, setPeerTimeout(duplicate))
		}
		err = errors.Join(err, unix.Close(duplicate))
	}
	return err
}

// usesPort returns false unless descriptor is a connected socket.
func usesPort(descriptor int, ports []int) bool {
	remote, err := unix.Getpeername(descriptor)
	if err != nil {
		return false
	}
	local, _ := unix.Getsockname(descriptor) // After an error, it is nil.
	return slices.Contains(ports, getPort(local)) || slices.Contains(ports, getPort(remote))
}

func getPort(address unix.Sockaddr) int {
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		return address.Port
	case *unix.SockaddrInet6:
		return address.Port
	default:
		return -1
	}
}
