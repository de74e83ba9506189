// Package tcputil keeps TCP's exponential backoff from delaying a connection after a network partition has ended.
package tcputil

import (
	"context"
	"net"
	"time"
)

const (
	// attemptInterval is the time between the starts of two connection attempts.
	attemptInterval = 200 * time.Millisecond
	// attemptTimeout applies to each attempt but the first, which serves a link with a longer round trip.
	attemptTimeout = time.Second
)

// DialFunc has the signature of net.Dialer.DialContext.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

type dialResult struct {
	conn net.Conn
	err  error
}

// OverlapAttempts returns a function that starts another attempt of dial every attemptInterval, because the kernel
// repeats a lost SYN only after 1 to 64 s. The result is the first connection, or the first error that is not an attemptTimeout.
func OverlapAttempts(dial DialFunc) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		results := make(chan dialResult)
		pendingCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		hasReturned := make(chan struct{})
		defer close(hasReturned)
		report := func(conn net.Conn, err error) {
			select {
			case results <- dialResult{conn, err}:
			case <-hasReturned:
				if err == nil {
					_ = conn.Close() // Nothing was sent on it.
				}
			}
		}
		go func() { report(dial(pendingCtx, network, address)) }() // It also reports the end of ctx.
		for {
			select {
			case result := <-results:
				return result.conn, result.err
			case <-time.After(attemptInterval):
				go func() {
					deadline := time.Now().Add(attemptTimeout)
					attemptCtx, cancel := context.WithDeadline(pendingCtx, deadline)
					defer cancel()
					if conn, err := dial(attemptCtx, network, address); err == nil || time.Now().Before(deadline) {
						report(conn, err)
					}
				}()
			}
		}
	}
}
