package postgrestest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"

	"github.com/pgrekey/pgrekey/internal/base/process"
)

// The addresses of a local cluster have a last octet below firstHostOctet.
const firstHostOctet, hostOctetCount = 241, 14

// GenerateLoopbackHost returns a random address in 127.0.0.0/8 that no other running test has,
// so that parallel tests can use the same ports.
func GenerateLoopbackHost() string {
	for {
		//nolint:gosec // Not a secret.
		host := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), firstHostOctet+rand.IntN(hostOctetCount))
		if err := process.ReserveName(host); err == nil {
			return host
		} else if !errors.Is(err, syscall.EADDRINUSE) {
			panic(fmt.Errorf("reserve loopback address %s: %w", host, err))
		}
	}
}
