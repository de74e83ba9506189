package postgrestest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
)

// The addresses of a local cluster have a last octet below firstHostOctet.
const firstHostOctet, hostOctetCount = 241, 14

// GenerateLoopbackHost returns a random address in 127.0.0.0/8 that no other running test has, so that parallel tests can use the same ports.
func GenerateLoopbackHost() string {
	for {
		host := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), firstHostOctet+rand.IntN(hostOctetCount)) //nolint:gosec // Not a secret.
		if err := reserveHost(host); err == nil {
			return host
		} else if !errors.Is(err, syscall.EADDRINUSE) {
			panic(fmt.Errorf("reserve loopback address %s: %w", host, err))
		}
	}
}

// reserveHost binds an abstract Unix socket named after host, which stays open until the process exits.
func reserveHost(host string) error {
	descriptor, err := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	if err := syscall.Bind(descriptor, &syscall.SockaddrUnix{Name: "@pgrekey-test-host-" + host}); err != nil {
		return errors.Join(err, syscall.Close(descriptor))
	}
	return nil
}
