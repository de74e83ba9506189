package process

import "golang.org/x/sys/unix"

// ReserveName claims name among all processes of the network namespace, until this one exits. It fails if name is already claimed.
func ReserveName(name string) error {
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	if err = unix.Bind(descriptor, &unix.SockaddrUnix{Name: "@pgrekey-reservation-" + name}); err != nil {
		_ = unix.Close(descriptor) // err is the cause.
	}
	return err
}
